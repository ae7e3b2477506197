#pragma once

// One rank's exchanges on one communicator (script/exchange_script.hpp): their memory, their plays,
// and what is wrong with them. It is a part of the CommPlayer.

#include <thread>

#include "runtime/group.hpp"
#include "script/cache.hpp"
#include "script/player.hpp"
#include "shm/dock.hpp"
#include "shm/exchange.hpp"

namespace lc::runtime {

// The process that a parcel is for.
inline JobRank receiver_on(NodeId node, const Group& group, const script::Head& parcel) {
  return group.members[group.layout().ranks_on(node)[script::receiver_of(parcel.label)]];
}

class Exchanges {
 public:
  // A rank that puts agreements off does so for this long in a wait, and as long after it.
  static constexpr Duration kPutOffFor = std::chrono::milliseconds(1);

  explicit Exchanges(const Group& group) : group_(group), memory_(*group.memory) {}

  // For the thread that posts the rank's operations, just before it enters `seq`. The exchange
  // lasts until the rank has completed that.
  shm::Exchange& open(Seq seq, const protocol::Call& call, const shm::BlockLists& lists);

  // A node cannot report until its exchanges are finished. So a thread that finishes none for a
  // while puts off their agreements, which then share their messages. No other thread is bound.
  class PutOff {
   public:
    explicit PutOff(Exchanges* any) : of_(any) {
      if (of_ != nullptr) of_->putter_ = std::this_thread::get_id();
    }
    PutOff(const PutOff&) = delete;
    ~PutOff() {
      if (of_ != nullptr) of_->putter_ = std::thread::id();
    }

   private:
    Exchanges* of_;
  };
  bool are_put_off() const { return putter_.load() == std::this_thread::get_id(); }

  // The rest needs the mutex of the process's Players. `play` lacks only what the exchange has.
  // That is null if it has no script, since the others may then have played it all long ago.
  void join(shm::Exchange* exchange, script::Play play, script::Player& player);
  // Whether the node cannot report without this process, because of one that has been posted.
  void note_posted() { ++unfinished_; }
  bool are_open() const { return unfinished_ > 0; }
  bool have_mismatch() const { return mismatch_.has_value(); }
  // Compares the parcels of those that have no row left. Returns whether there were any.
  bool finish(script::Player& player);
  // These two return false if the crate is too early.
  bool land(const script::Head& head, shm::Address crate);
  bool land(const script::Head& head, ByteView body);
  // This rank's parcels in the crates that have landed on the node since the last call.
  std::span<const shm::Docks::Parcel> collect();
  // For the engine's thread, before each turn.
  void ask_for_bell() {
    if (are_open()) docks_.ask_for_bell();
  }
  // For a parcel of the call that this rank is in. If that is from a stranger, it answers.
  bool answers_stranger(const script::Head& head, script::Carrier& carrier);
  // Of a crate that this process has landed for its oldest open call, if that is no exchange.
  std::optional<script::Head> find_unexpected_crate();

  // A message that this rank has sent directly, or is about to.
  struct Repeat {
    script::Head head;
    script::Body body;
    std::span<const script::Send> sends;
    bool was_sent;
  };
  // Whether the head is that of a parcel which this rank expects, or has had.
  bool is_from_peer(const script::Head& head) const;
  // What this rank has for such a parcel's sender, who asks for it. Each is given only once.
  std::optional<Repeat> repeat_for(const script::Head& head);
  // Asks once for the parcels that an exchange lacks, if none has come since the last look. Returns
  // whether any is left to look at.
  bool look_for_losses(script::Carrier& reliable);
  // About the oldest operation that has not committed, so that those before it succeed.
  std::optional<protocol::Complaint> find_complaint();

 private:
  struct Joined {
    script::Play play;  // It may have no script.
    shm::Exchange* exchange = nullptr;
    bool may_ask = false;
    std::optional<size_t> parcels_at_look;
    shm::Docks::Seen seen;
  };
  struct Mismatch {
    Seq seq;
    protocol::Complaint complaint;
  };

  shm::Address lend(Seq seq, uint64_t bytes);
  bool is_over(Seq seq) const;
  void ask(const script::Play& play, std::span<const Rank> peers, script::Carrier& reliable);

  const Group& group_;
  shm::CommMemory& memory_;

  std::array<std::unique_ptr<shm::Exchange>, protocol::kWindow> exchanges_;
  shm::BlockPool* pool_ = nullptr;
  std::array<Seq, 2> latest_{};  // The newer first.
  script::Cache<shm::Exchange::Routes> scripts_;

  std::atomic<std::thread::id> putter_;
  std::array<Joined, protocol::kWindow> joined_;  // By slot.
  std::vector<shm::Exchange*> open_;
  size_t unfinished_ = 0;  // With those that have not been joined.
  Seq last_joined_ = 0;
  shm::Docks docks_{memory_, group_.info};
  uint64_t landings_seen_ = 0;
  std::vector<shm::Docks::Parcel> collected_;
  std::optional<Mismatch> mismatch_;  // The earliest.
};

}  // namespace lc::runtime
