#pragma once

// Carries the messages of scripts as reliable frames of the process's net::Transport. A piece is a
// frame's body, which is sent from the node's memory and received into it. A message of the
// agreement is all head.
//
// Every method needs the mutex of the process's Players, and all but `send` the engine's turn too.

#include "runtime/scripts/comm_player.hpp"

namespace lc::runtime {

class FrameCarrier final : public ProcessCarrier {
 public:
  struct Frame {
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
  void hand_over(net::Transport& transport);

  // These two are as in net::Receiver.
  net::Body place_body(const std::shared_ptr<CommPlayer>& to, const script::Head& head);
  void on_body(const net::Body& body);

 private:
  struct Departure {
    JobRank to;
    script::Head head;
    shm::Address body;
    std::shared_ptr<Arena> arena;
  };
  // A body that the transport is reading. Unless it is wanted, that is into a spare block.
  struct Arrival {
    std::shared_ptr<CommPlayer> to;
    script::Head head;
    script::Player::Admission admission;
    Ref<SharedBlock> block;
  };

  void release_abandoned();

  std::vector<Departure> departures_;
  std::atomic<bool> has_unsent_ = false;
  std::vector<Arrival> arrivals_;
  Bytes head_;
};

}  // namespace lc::runtime
