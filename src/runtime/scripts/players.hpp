#pragma once

// All of a process's players and carriers. The rank takes their turns while it waits, and the
// engine's thread otherwise, so an operation advances without its caller. Thread-safe.
//
// Its mutex comes after a communicator's, and after the engine's turn.

#include <deque>
#include <mutex>
#include <unordered_map>

#include "runtime/scripts/frame_carrier.hpp"

namespace lc::runtime {

class Players {
 public:
  enum class Caller : uint8_t { kRank, kEngine };

  Players(Watchdog& watchdog, shm::PathLog& paths) : watchdog_(watchdog), paths_(paths) {}

  std::shared_ptr<CommPlayer> attach(std::shared_ptr<const Group> group);
  void detach(CommId id);

  void post(CommPlayer& player, CommPlayer::Call call);
  // Afterwards, no thread of this process reads an operation that had committed before. Nor does
  // any read an input, if the ledger was frozen before.
  void let_go();
  bool is_busy() const { return is_busy_.load(); }
  // Returns whether anything happened.
  bool take_turn(Time now, Caller caller);

  bool has_unsent() const { return frames_.has_unsent(); }
  bool has_work() const { return is_busy() || has_unsent(); }
  // The rest needs the engine's turn. The last two return nothing if the frame is no script's.
  bool hand_over(protocol::Pacer& pacer);
  void forget_frames(CommId id);
  std::optional<net::Body> place_body(ByteView head, uint64_t body_bytes);
  bool on_frame(ByteView head, const net::Body& body);

 private:
  // For a communicator that this process has not made yet, or has freed.
  struct Unexpected {
    script::Head head;
    Bytes body;
  };

  void drop_idle();

  Watchdog& watchdog_;
  shm::PathLog& paths_;
  std::mutex mutex_;
  std::unordered_map<CommId, std::shared_ptr<CommPlayer>> all_;
  std::vector<CommPlayer*> busy_;
  std::atomic<bool> is_busy_ = false;
  std::deque<Unexpected> unexpected_;
  FrameCarrier frames_;
};

}  // namespace lc::runtime
