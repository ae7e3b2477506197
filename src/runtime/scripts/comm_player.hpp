#pragma once

// One process's player for one communicator. It turns the rank's operations into plays in the
// node's memory, and keeps the messages that come before those.

#include "base/fifo.hpp"
#include "runtime/arena.hpp"
#include "runtime/group.hpp"
#include "runtime/watchdog.hpp"
#include "script/cache.hpp"
#include "script/player.hpp"
#include "shm/path_log.hpp"
#include "shm/piece_buffers.hpp"
#include "shm/short_buffers.hpp"

namespace lc::runtime {

class CommPlayer;

// Carries the messages of all of a process's communicators. See script::Carrier.
class ProcessCarrier {
 public:
  virtual ~ProcessCarrier() = default;
  virtual void send(CommPlayer& from, const script::Head& head, const script::Body& body,
                    std::span<const script::Send> sends) = 0;
};

// Unless a method says otherwise, it needs the mutex of the process's Players.
class CommPlayer final : script::Carrier {
 public:
  using Reach = script::Player::Reach;

  struct Services {
    Watchdog& watchdog;
    shm::PathLog& paths;
    ProcessCarrier& carrier;
  };
  // What the rank is about to enter.
  struct Call {
    Seq seq;
    protocol::Operation operation;
    std::shared_ptr<const script::Script> pieces;  // Null for a short operation.
  };

  // Of the node's agreement, for which its memory has boards.
  static uint32_t agreement_rows(const shm::CommInfo& info);

  CommPlayer(std::shared_ptr<const Group> group, Services services);

  const Group& group() const { return *group_; }
  // For the thread that has the engine's turn.
  const std::shared_ptr<Arena>& arena() const { return arena_; }
  // For the thread that posts the rank's operations. It needs no mutex.
  Call prepare(Seq seq, const protocol::Operation& operation);

  void post(Call call) { posted_.push(std::move(call)); }
  // It forgets the plays that have ended, whose memory may then serve again.
  bool is_busy() { return player_.is_busy() || !posted_.empty(); }
  // Plays a row at most, and returns whether anything happened. A fault fails the communicator.
  bool take_turn(Reach reach) noexcept;

  // These are for carriers, as in script::Player. `admit` deals with messages that are wrong.
  script::Player::Admission admit(const script::Head& head);
  script::Player& player() { return player_; }
  // For a body that has been verified elsewhere. It is copied, at once or when it is wanted.
  void receive(const script::Head& head, ByteView body);

 private:
  struct Message {
    script::Head head;
    Bytes body;
  };

  void send(const script::Head& head, const script::Body& body,
            std::span<const script::Send> sends) override {
    services_.carrier.send(*this, head, body, sends);
  }

  bool join_posted();
  void join(const Call& call);
  bool try_to_receive(const script::Head& head, ByteView body);
  bool receive_early();
  bool make_presum();
  void tell_others(script::Action action);
  void complain_of_other_call();
  void complain(protocol::Complaint complaint);

  std::shared_ptr<const Group> group_;
  shm::CommMemory& memory_;
  Services services_;
  std::shared_ptr<Arena> arena_;
  std::shared_ptr<const script::Script> agreement_;
  script::Cache<protocol::Operation> piece_scripts_;

  shm::RowSums sums_;
  shm::Rooms short_rooms_;
  shm::Rooms piece_rooms_;
  std::array<std::optional<shm::ShortBuffers>, script::kAgreementsKept> short_buffers_;
  std::array<std::optional<shm::PieceBuffers>, protocol::kWindow> piece_buffers_;
  Seq last_with_pieces_ = 0;

  script::Player player_;
  Fifo<Call> posted_;  // Not yet joined.
  std::vector<Message> early_;
  std::optional<script::Head> other_call_;  // The earliest.
  bool complained_ = false;
};

}  // namespace lc::runtime
