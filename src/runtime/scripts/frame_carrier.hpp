#pragma once

// Carries the messages of scripts as reliable frames of the process's net::Transport, by way of its
// pacer. A piece is a frame's body, which is sent from the node's memory and received into it. A
// message of the agreement is all head.
//
// Rank i of a node writes only to rank i of another, or to i modulo its size. A piece has the same
// queue on all nodes (script/grid_script.hpp), so one core usually reads its addends, sums them and
// sends the result. Whoever plays a row in another's stead sends it on its own connections, so no
// piece that could leave waits for a rank that is late or computes.
//
// That is for links that one core cannot fill. On any other, and on shared cores, the ranks hand
// their pieces to the first (handover.hpp), whose pacer then is the node's one limit. They do
// so too with a parcel whose Route says so, and a first rank passes on those for other nodes.
//
// So a process exchanges pieces with one process of each neighbour in the grid, and with at most
// kMostSendersToARank of a larger node. See journal/scripts-over-tcp.md.
//
// Every method needs the mutex of the process's Players, and all but `send` the engine's turn too.

#include "protocol/flow/pacer.hpp"
#include "runtime/scripts/comm_player.hpp"
#include "runtime/scripts/handover.hpp"

namespace lc::runtime {

class FrameCarrier final : public ProcessCarrier {
 public:
  static constexpr uint32_t kMostSendersToARank = 4;

  struct Frame {
    protocol::Stamp stamp;
    script::Head head;
    ByteView rest;  // Of the frame's head.
  };
  // Nothing if the frame is no script's.
  static std::optional<Frame> decode(ByteView head);

  // Only queues, since the engine's thread may have the transport.
  void send(CommPlayer& from, const script::Head& head, const script::Body& body,
            std::span<const script::Send> sends) override;
  // Any thread may ask.
  bool has_unsent() const { return has_unsent_.load(); }
  // Other ranks may wait for those, while this one has nothing in flight. It needs no mutex.
  bool has_early_crates() const;
  // Gives `pacer` what this process is to send, and the players the bodies that came early. Returns
  // whether anything happened.
  bool take_turn(protocol::Pacer& pacer);
  // Likewise with what the other ranks have handed to a node's first, which need not have entered.
  bool collect_letters(const CommPlayer& player, protocol::Pacer& pacer);

  // These two are as in net::Receiver.
  net::Body place_body(const std::shared_ptr<CommPlayer>& to, const script::Head& head);
  void on_body(const net::Body& body);
  // Frees the spare blocks of operations that are over, which each turn does too.
  void drop_used();
  // The communicator has been freed.
  void forget(CommId id);

 private:
  struct Departure {
    Letter letter;
    std::shared_ptr<const Group> group;
    std::shared_ptr<Arena> arena;
    Bytes relayed;  // A short parcel from another node, which lies nowhere else.
  };
  // For the first rank, but its ring was full.
  struct Delayed {
    Letter letter;
    Handover handover;
    std::shared_ptr<shm::CommMemory> memory;
  };
  // A body that the transport is reading. Unless it is wanted, that is into a spare block.
  struct Arrival {
    std::shared_ptr<CommPlayer> to;
    script::Head head;
    script::Player::Admission admission;
    Ref<SharedBlock> block;
  };

  void pace(const Letter& letter, const Group& group, Arena& arena, protocol::Pacer& pacer,
            ByteView relayed = {});
  bool offer_early();
  bool offer(const Arrival& early);
  void release_abandoned();

  std::vector<Departure> departures_;
  std::vector<Delayed> delayed_;
  std::atomic<bool> has_unsent_ = false;
  Bytes head_;
  protocol::MessageParts parts_;

  std::vector<Arrival> arrivals_;
  std::vector<Arrival> early_;   // Verified, in their spare blocks.
  std::vector<Arrival> in_use_;  // Likewise, and the outcomes of rows until the node commits.
};

}  // namespace lc::runtime
