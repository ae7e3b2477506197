#pragma once

// All of a process's players and carriers. The rank takes their turns while it waits, and the
// engine's thread otherwise, so an operation advances without its caller. Thread-safe.
//
// A rank that waits for short operations needs no other thread, and no turn of the engine. It sends
// and reads datagrams itself, while the thread sleeps and does not watch their socket.
//
// Its mutex comes after a communicator's, and after the engine's turn.

#include <mutex>
#include <unordered_map>

#include "net/poller.hpp"
#include "runtime/scripts/frame_carrier.hpp"

namespace lc::runtime {

class Players {
 public:
  enum class Caller : uint8_t {
    kPatientRank,  // It leaves their own rows to the other ranks, if all of those wait.
    kRank,
    kEngine,
  };

  // Without `datagrams`, no message is a datagram, and without `slots` none is a remote write.
  Players(Watchdog& watchdog, shm::PathLog& paths, std::unique_ptr<DatagramCarrier> datagrams,
          std::unique_ptr<SlotFabric> slots, int doorbell_fd);

  std::shared_ptr<CommPlayer> attach(std::shared_ptr<const Group> group);
  void detach(CommId id);

  void post(CommPlayer& player, CommPlayer::Call call);
  // Afterwards, no thread of this process reads an operation that had committed before.
  void let_go();
  // Meanwhile this process's rank completes nothing, so no uncommitted operation's slot is reused.
  [[nodiscard]] std::unique_lock<std::mutex> hold() { return std::unique_lock(mutex_); }
  // After the verdict. No thread of this process reads one of the communicator's inputs any more.
  void give_up(CommPlayer& player);
  bool is_busy() const { return is_busy_.load(); }
  // Returns whether anything happened.
  bool take_turn(Time now, Caller caller);

  bool has_unsent() const { return frames_.has_unsent(); }
  // For a thread of the rank, when it begins and ceases to take turns.
  void note_waiting(bool waits) { waiting_ += waits ? 1 : -1; }
  bool has_pieces() const { return has_pieces_.load(); }
  // Whether the rank stays with a long operation, however long its next turn is in coming.
  bool pieces_are_attended() const { return has_pieces() && waiting_.load() > 0; }
  // Whether something would stand still without the engine's thread.
  bool needs_thread() const { return has_unsent() || (is_needed_.load() && waiting_.load() == 0); }
  // Whether a datagram would lie unread without it.
  bool needs_reader() const { return reads_.load() && waiting_.load() == 0; }
  // Whether the calling thread has put off all that is in flight: see Exchanges::PutOff.
  bool are_put_off();
  bool has_open_exchanges();
  // Whether this process is the first of its node in some communicator that uses datagrams, or was.
  bool looks_for_losses() const { return looks_for_losses_.load(); }
  // Readable when the engine's thread is to wake up.
  int wake_fd() const { return wakers_ ? wakers_->fd() : doorbell_fd_; }
  // From now on a datagram makes that so, if it is needed and no rank waits.
  void prepare_to_sleep();
  // In place of waking a thread that only reads. Returns false if it has something to do already.
  bool leave_to_socket() noexcept;
  // For a rank that waits. It would take each datagram before the thread, woken, had seen it.
  void take_socket_back() {
    if (wakes_for_datagrams_) leave_to_socket();
  }

  // The rest needs the engine's turn. The last two return nothing if the frame is no script's.
  Time poll_timeout() const { return next_look_ < looks_end_ ? next_look_ : kNever; }
  void handle_timeout(Time now);
  // All that may have been lost, at once.
  void send_again();
  bool post_writes(Time now);
  // If so, the thread may sleep only briefly.
  bool watches_slots();
  bool hand_over(protocol::Pacer& pacer);
  bool collect_letters(CommId id, protocol::Pacer& pacer);
  void forget_frames(CommId id);
  // As Arena::trim.
  void trim_memory();
  std::optional<net::Body> place_body(ByteView head, uint64_t body_bytes);
  bool on_frame(ByteView head, const net::Body& body);

 private:
  // For a communicator that this process has not made yet.
  struct Unexpected {
    script::Head head;
    Bytes body;
  };

  void drop_idle();
  void note_busy();
  bool keeps_thread_out() const;
  bool read_datagram(Time now);
  void deliver(const script::Head& head, ByteView body, CommPlayer::Way way);
  void flush_datagrams();

  Watchdog& watchdog_;
  shm::PathLog& paths_;
  const std::unique_ptr<SlotFabric> slots_;
  std::mutex mutex_;
  std::unordered_map<CommId, std::shared_ptr<CommPlayer>> all_;
  std::vector<CommPlayer*> busy_;
  std::vector<CommPlayer*> posters_;
  uint32_t posters_seen_ = 0;  // Of SlotFabric::posters_made.
  std::atomic<bool> is_busy_ = false;
  std::atomic<bool> is_needed_ = false;  // By a busy player: see CommPlayer::needs_own_process.
  std::atomic<bool> reads_ = false;      // Datagrams, for a busy player.
  std::atomic<bool> has_pieces_ = false;
  std::atomic<bool> may_have_rows_ = false;  // That a message or a row of this process has readied.
  std::atomic<int> waiting_ = 0;
  std::atomic<bool> looks_for_losses_ = false;
  std::vector<Unexpected> unexpected_;
  FrameCarrier frames_;
  const std::unique_ptr<DatagramCarrier> datagrams_;

  const int doorbell_fd_;
  std::mutex wakers_mutex_;
  std::optional<net::Poller> wakers_;  // The doorbell, and at times the datagrams' socket.
  std::atomic<bool> wakes_for_datagrams_ = false;

  // The rest belongs to whoever has the engine's turn.
  bool has_just_looked_ = false;
  Time next_look_{};  // For losses.
  Time looks_end_{};
};

}  // namespace lc::runtime
