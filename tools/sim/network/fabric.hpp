#pragma once

// The network: a fat tree of lossless, cut-through switches, in two levels or three.
//
// A message leaves its node's *card* as *trains* of a few packets. Between leaves it crosses two
// *trunks*, each of which stands for all of a leaf's links to the spines in one direction, as
// traffic is spread evenly over them. Between *pods* of leaves it crosses two more. Last comes
// the *drop*, the leaf's port to the receiver.
//
// Every port is first in, first out. A full one pauses each feeder whose next train is for it, and
// all that waits behind that train, so congestion spreads back to nodes that did not cause it.
//
// A card sends its bulk messages in order, and lets any other out between two packets.
//
// On Ethernet a full drop loses bulk trains instead, and a hypervisor's cap puts a queue that does
// the same in the card's place. What was lost of a message is sent again after a fixed time. TCP's
// windows and its quicker recoveries are left out: they do little for a piece or two to each peer.
//
// A burst slows the node's card. In its drop it is a fluid that queues along with the trains.
// Nothing ever pauses a drop, so its queue is just the time at which it will be empty.

#include <unordered_map>

#include "base/fifo.hpp"
#include "sim/clock/events.hpp"
#include "sim/clock/recycler.hpp"
#include "sim/machine.hpp"
#include "sim/network/spare_capacity.hpp"

namespace lc::sim {

struct Transfer {
  NodeId from;
  NodeId to;
  uint64_t bytes;  // Without the packets' headers.
  bool bulk = false;
  // Whether its sender hears that it has gone only from the receiver, and not as it leaves the
  // card.
  bool acknowledged = false;
  uint32_t receipt = 0;  // Identifies the message in that notice, which only bulk messages cause.
  Time written{0};       // When a core will have given the card its last byte.

  // Filled in on the way.
  Time posted{0};
  Time head_arrived = kNever;
  Duration queued{0};  // How long the last train waited in switches.

  uint64_t lost_bytes = 0;  // With headers, and not sent again yet.
  bool resent = false;

  // The rest is only for the caller, and so lies apart from what the fabric touches.
  bool datagram = false;
  bool to_slot = false;  // As in scripts/sim_slots.hpp.
  std::shared_ptr<void> content;
  // These two are for a part of a message (stack.hpp). The last has the size of the whole.
  bool shares_packet = false;
  uint64_t completes_bytes = 0;

  static void* operator new(size_t /*bytes*/) { return Recycler<Transfer>().allocate(1); }
  static void operator delete(void* memory) {
    Recycler<Transfer>().deallocate(static_cast<Transfer*>(memory), 1);
  }

  template <typename Content>
  Content& as() const {
    return *static_cast<Content*>(content.get());
  }
};

class Fabric {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_sent(NodeId node, uint32_t receipt) = 0;
    virtual void on_delivered(const Transfer& transfer) = 0;
    virtual void on_lost(NodeId /*from*/, NodeId /*to*/) {}
  };

  struct Options {
    uint32_t train_packets = 4;    // Fewer are slower to simulate, and interleave more finely.
    uint64_t seed = 0;             // Of the jitter, and the paths' rates and stalls.
    std::vector<uint32_t> leaves;  // By node. Without any, as placement.hpp has them.
  };

  // For the events. A sender also learns this much later that a message has left.
  static Duration lookahead_for(const FabricFigures& figures);

  // `spare` has an entry for each node.
  Fabric(const FabricFigures& figures, std::vector<SpareCapacity> spare, Options options,
         Events& events, Listener& listener);
  Fabric(const Fabric&) = delete;
  ~Fabric();

  void send(Transfer transfer);

  // What a packet would now wait in the node's drop. Not for the events of nodes.
  Duration queue_delay(NodeId node) const;
  const SpareCapacity& spare(NodeId node) const { return spare_[node]; }
  void set_spare(std::vector<SpareCapacity> spare) { spare_ = std::move(spare); }
  // How often a full port has paused a feeder.
  uint64_t pauses() const { return pauses_; }
  // Of messages, in whole or in part.
  uint64_t losses() const { return losses_; }

 private:
  using PortId = uint32_t;  // Cards, then drops, then the trunks of leaves and then of pods.

  struct Train {
    Transfer* transfer;  // Its last train owns it.
    uint64_t bytes;      // With headers. In a card, all that is left of the message.
    Time tail{0};        // When the last byte has passed the ports so far.
    Time left{0};        // When the first byte left the card.
    NodeId to;
    bool first = true;
    bool last = true;
  };
  struct Port {
    Time free_at{0};
    bool paused = false;
    bool will_serve = false;   // An event is due, or a call is under way.
    bool will_resume = false;  // The same, for the feeders.
    Fifo<Train> queue;
    Fifo<PortId> feeders;  // Those that this port has paused.
    uint64_t queued_bytes = 0;
    Fifo<Train> urgent;  // A card's messages that are not bulk.
    Time urgent_free_at{0};
  };
  struct Trunks {
    Rate rate;
    uint64_t buffer_bytes = 0;
  };

  Trunks trunks_of(double links) const;
  // Leaves, and after them pods, are counted as one series of `switches`.
  PortId up_from(uint32_t switches) const { return 2 * (nodes_ + switches); }
  PortId down_to(uint32_t switches) const { return up_from(switches) + 1; }
  const Trunks& trunks_like(PortId id) const {
    return id < up_from(leaves_) ? leaf_trunks_ : pod_trunks_;
  }
  bool is_card(PortId id) const { return id < nodes_; }
  bool is_drop(PortId id) const { return id >= nodes_ && id < 2 * nodes_; }
  uint32_t pod_above(uint32_t leaf) const { return leaves_ + figures_.pod_of(leaf); }
  Duration latency_between(NodeId from, NodeId to) const;
  PortId next_port(PortId id, NodeId to) const;

  void on_posted(std::unique_ptr<Transfer> posted);
  bool hides_queue() const { return figures_.hidden_buffer_bytes > 0; }
  void enter_hidden_queue(const Train& train);
  void resend_later(Transfer* transfer);
  void on_lost(NodeId to) { listener_.on_lost(events_.running(), to); }
  void serve(PortId id);
  void serve_when_free(PortId id);
  void on_free(PortId id);
  bool start_urgent(NodeId card);
  bool start_bulk(NodeId card);
  Duration time_to_send(NodeId card, uint64_t bytes) const;
  bool start_on_trunk(PortId id);

  bool is_full(PortId id) const;
  bool may_enter(PortId id, PortId feeder);
  void resume_when_room(PortId id);
  void on_room(PortId id);

  void enter(PortId id, const Train& train);
  void enter_drop(const Train& train);
  Time at_path_rate(const Transfer& transfer, Time arrival);
  Time after_stall(const Transfer& transfer, Time arrival) const;
  Time with_jitter(const Transfer& transfer, Time arrival);
  void on_sent(uint32_t receipt) { listener_.on_sent(events_.running(), receipt); }
  void on_delivered(std::unique_ptr<Transfer> transfer) { listener_.on_delivered(*transfer); }

  FabricFigures figures_;
  std::vector<SpareCapacity> spare_;
  Events& events_;
  Listener& listener_;
  uint32_t nodes_;
  std::vector<uint32_t> leaf_of_;
  uint32_t leaves_;
  uint64_t train_bytes_;
  Duration packet_time_;
  Duration drop_depth_;
  Trunks leaf_trunks_;
  Trunks pod_trunks_;

  std::vector<Port> ports_;
  PortId resumed_ = UINT32_MAX;  // The feeder whose turn it is.
  uint64_t pauses_ = 0;
  uint64_t losses_ = 0;
  uint64_t seed_;
  uint64_t jitter_state_;
  std::unordered_map<uint64_t, Time> path_free_at_;
  std::unordered_map<uint64_t, Time> last_arrival_;  // By lane, which jitter must not reorder.
};

}  // namespace lc::sim
