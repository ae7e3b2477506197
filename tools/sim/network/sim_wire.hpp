#pragma once

// What the libfabric transport of one node puts on the wire for its engine's messages: packets,
// writes to slots, offers, grants and acknowledgements. It follows net/fabric/link.hpp,
// by the same rules (flow_rules.hpp), and keeps counts where that keeps addresses.

#include <list>

#include "base/fifo.hpp"
#include "base/flat_map.hpp"
#include "base/pool.hpp"
#include "net/fabric/flow_rules.hpp"
#include "protocol/flow/outbox.hpp"

namespace lc::sim {

// One operation of a card.
struct Parcel {
  enum class Way : uint8_t {
    kStream,  // Not by this transport, and with nothing added.
    kPacket,
    kSlot,
    kLastStretch,
    // The rest have no envelope.
    kOffer,
    kStretch,  // Only its round trip: the last is charged for all the bytes.
    kStretchGrant,
    kNotes,
  };
  struct Notes {
    uint32_t packets_taken = 0;
    uint32_t offer = 0;
    uint32_t slots_requested = 0;
    uint8_t slots_granted = 0;
    uint8_t slots_returned = 0;
    bool lacked_slot = false;
  };

  bool has_envelope() const { return way < Way::kOffer; }
  uint64_t body_bytes() const {
    return envelope.message.payload ? envelope.message.payload->bytes : 0;
  }
  uint64_t wire_bytes() const { return body_bytes() + head_bytes + added_bytes; }

  protocol::Envelope envelope;
  NodeId to = 0;
  uint32_t head_bytes = 0;
  uint32_t added_bytes = 0;  // A header, and notes.
  uint32_t receipt = 0;      // The caller's.
  Way way = Way::kStream;
  uint8_t engine = 0;  // Its number, at both ends.
  Notes notes;
};

class SimWire {
 public:
  // So many of the node's processes have one.
  explicit SimWire(uint32_t processes = 1) : most_slots_(net::fabric::most_slots(processes)) {}

  void catch_up(Time now);
  void send(Parcel&& parcel);
  void expect_body(NodeId to);
  void receive(NodeId from, const Parcel& parcel);
  // When a poll has found nothing. Returns whether there was a peer short of slots.
  bool grant_slots_to_one();

  // What those have caused is posted at once, in this order.
  bool has_parcel() const { return !ready_.empty(); }
  Parcel take_parcel() { return ready_.pop(); }

 private:
  struct Peer {
    NodeId node = 0;
    uint32_t slots = 0;  // At the peer.
    uint32_t bodies_expected = 0;
    uint32_t offers = 0;
    uint32_t packets_sent = 0;
    uint32_t packets_acknowledged = 0;
    uint32_t packets_taken = 0;
    uint32_t packets_taken_told = 0;
    uint32_t waiting = 0;
    net::fabric::Allowance allowance;
    uint8_t ticks_without_body = 0;
    bool owes_acknowledgement = false;
    bool has_spoken = false;
    bool is_short = false;
  };
  struct Offered {
    Parcel parcel;
    uint64_t bytes_left;
  };

  Peer& peer(NodeId node) { return peers_.find_or_add(node, Peer{node}); }
  bool start(Peer& to, Parcel& parcel);
  void start_waiting(Peer& to);
  void write_stretch(Peer& to, uint32_t offer);
  void post(Peer& to, Parcel&& parcel, Parcel::Way way);
  void send_notes(Peer& to, Parcel::Notes notes = {}, Parcel::Way way = Parcel::Way::kNotes);
  void add_notes(Peer& to, Parcel& parcel);
  void take_notes(Peer& from, const Parcel::Notes& notes);
  void tick(Peer& each);

  FlatMap<Peer> peers_;
  Fifo<Parcel> ready_;
  std::list<Parcel> waiting_;  // For a peer that has too many packets or offers.
  Pool<Offered> offered_;
  std::vector<NodeId> short_of_slots_;
  uint32_t most_slots_;
  uint32_t slots_granted_ = 0;
  Time next_tick_{0};
};

}  // namespace lc::sim
