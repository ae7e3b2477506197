#pragma once

// Lets a group's collectives through to the library, and ends them, in the order of the program's
// text.
//
// Each collective, and each callback of a future, takes a *turn* at the line that asks for it. A
// callback may issue collectives of its own, so the gate holds those behind it until it has
// returned. The order is thus the one that the program would have if every `then` waited and ran
// its callback on the spot. But the gate holds collectives and never their callers, so a callback
// may wait for something that the program does later.
//
// It also holds a collective whose memory an open one has not finished with (footprint.hpp).
//
// One thread at a time ends turns. That is the group's own for all that may run a callback, which
// must not find itself under the modes of some other caller. A collective whose future nobody has
// asked for is also ended by whoever waits, so a blocking call involves no second thread.
//
// Two things disturb the order, perhaps on some ranks only: a callback that waits for a later turn,
// and one that fails before it has issued all its collectives. The ranks then compare places
// (place.hpp). A callback that waits for the program to get past a later collective fails the
// group, after its timeout.
//
// Call it without the GIL. PyTorch may take that to count a tensor's references, under our mutex.

#include <unistd.h>

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "errors.hpp"
#include "footprint.hpp"
#include "latecomer/latecomer.h"
#include "place.hpp"
#include "signals.hpp"

namespace lc::pytorch {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::milliseconds;

// No wait is longer, so that Ctrl-C, the exit and timeouts are noticed.
inline constexpr Clock::duration kLongestWait = Milliseconds(100);

class Gate;

class Turn {
 public:
  virtual ~Turn() = default;
  bool has_ended() const { return has_ended_; }
  uint64_t position() const { return position_; }  // In the order of the text, from 1.

 protected:
  // Before its future is handed out. If a waiting thread has begun to end it, this waits for that.
  void keep_for_own_thread() {
    if (Ender anyone = kAnyone; ender_.compare_exchange_strong(anyone, kOwnThread)) return;
    const WithoutGil without_gil;
    while (ender_ == kWaiter && !has_outcome()) std::this_thread::yield();
  }

 private:
  friend class Gate;
  enum Ender { kAnyone, kOwnThread, kWaiter };

  bool keep_for_waiter() {
    Ender anyone = kAnyone;
    return ender_.compare_exchange_strong(anyone, kWaiter);
  }
  virtual bool has_outcome() const { return has_ended_; }

  virtual Origin* origin() { return nullptr; }                    // Null for a callback.
  virtual const Footprint* footprint() const { return nullptr; }  // Until it ends.
  // Until it is issued. See borrowed.hpp.
  virtual void look_at_tensors(bool /*after_a_callback*/) {}
  // Waits for nothing. Once the group has stopped, a collective gets the reason instead.
  virtual void issue(const Place&) noexcept {}
  virtual void turn_away(const Error&) noexcept {}
  // These two are called once all earlier turns have ended, and the first until it returns true.
  virtual bool await(Clock::duration) noexcept { return true; }
  virtual void end() noexcept = 0;

  std::atomic<bool> has_ended_ = false;
  uint64_t position_ = 0;
  std::atomic<Ender> ender_ = kAnyone;
  const Gate* issuer_ = nullptr;  // If the thread of a group has asked for it.
  bool holds_up_issuer_ = false;
};

class Gate {
 public:
  // `handle` is the Python object that owns `comm`. That may be freed once `serve` has returned.
  Gate(lc_comm* comm, PythonObject handle, Milliseconds timeout)
      : comm_(comm), handle_(std::move(handle)), timeout_(timeout) {}

  lc_comm* comm() const { return comm_; }
  Clock::time_point birth() const { return birth_; }
  Milliseconds timeout() const { return timeout_; }
  void set_timeout(Milliseconds timeout) { timeout_ = timeout; }

  // The group's thread. It returns after `finish`, once every turn has ended.
  void serve();
  void finish();
  // Also gives up the collectives in flight, which the library completes at the exit.
  void finish_for_exit();
  bool is_exiting() const { return is_exiting_; }
  void abort();
  // Fails the group if a callback has held collectives for longer than the timeout.
  bool fail_if_stuck();

  // A caller that is about to wait for the turn saves waking the group's thread.
  void add(const std::shared_ptr<Turn>& turn, bool caller_waits);
  // For a collective whose inputs are the program's again after the call. Has it `read` them now if
  // it is held. Returns false if an earlier collective has yet to write them.
  bool release_inputs(const Turn& turn, const std::function<void()>& read);
  // Returns whether the turn has ended. A signal's handler may throw. Either way the turn goes on.
  bool wait_for(const Turn& turn, Signals signals,
                Clock::time_point limit = Clock::time_point::max());
  // Round a wait with handlers, which Python has called (signals.hpp).
  void wait_for_python(const std::function<void()>& wait);
  // These two do nothing in a callback, which is earlier than the turns that are left.
  void await_all_turns(Signals signals);
  void await_writers_of(const Extents& memory);
  // A callback that waits for a later turn brings forward all the turns up to that one.
  void advance_until(const std::function<bool()>& done);
  // Call it again and again while waiting for that position here, on the thread of another group.
  // If this group's thread waits for collectives that the other holds, they are brought forward.
  void avoid_deadlock(uint64_t position, const std::function<bool()>& done);

  bool is_own_thread() const { return ender_ == std::this_thread::get_id(); }
  pthread_t latest_caller() const { return latest_caller_; }  // Of a collective, outside callbacks.
  bool is_idle();
  // The program has learnt that the turn at this position has ended, and so have the earlier ones.
  void note_seen(uint64_t position);
  bool has_seen(uint64_t position) const { return position <= seen_; }
  std::optional<Error> reason_for_stop();

  // As a collective ends. Throws if this or an earlier one came from different places.
  void require_same_places(const Place& place, const Origin& origin);
  // Of the library's, as Python describes it. `number` counts the group's collectives.
  Error error_of(lc_status status, const std::string& text, uint64_t number);
  bool has_failed() const { return first_failed_ != 0; }

  // Each is said before the turn's future ends, so that whoever waits for that is not held back.
  void collective_has_ended(const Turn& turn);
  void callback_has_returned();

  void note_added(const std::string& function);
  void note_failed_callback();
  void note_own_failure();

 private:
  using Lock = std::unique_lock<std::mutex>;

  bool is_closed() const { return !held_.empty() || running_callbacks_ > 0; }
  bool has_turns() const { return !held_.empty() || !issued_.empty(); }
  void issue(std::shared_ptr<Turn> turn);
  void issue_first_held();
  void count_running_callbacks(int change);
  void issue_all_that_may_start();
  bool must_follow_an_open_one(const Turn& turn) const;
  std::shared_ptr<Turn> last_writer_of(const Extents& memory);
  void release_thread_of(const Gate& other, const std::function<bool()>& unless);
  void end_next(Lock& lock, Clock::duration patience, bool is_waiter = false);
  void wait_briefly_for(const Turn& turn, Clock::duration patience);

  lc_comm* const comm_;
  const PythonObject handle_;
  const Clock::time_point birth_ = Clock::now();
  const pid_t process_ = ::getpid();
  std::atomic<Milliseconds> timeout_;
  std::atomic<std::thread::id> ender_;
  std::atomic<pthread_t> latest_caller_{};
  std::atomic<bool> is_exiting_ = false;
  std::atomic<uint64_t> first_failed_ = 0;
  std::atomic<uint64_t> seen_ = 0;

  std::mutex mutex_;
  std::condition_variable work_for_thread_;
  std::condition_variable news_for_waiters_;
  std::deque<std::shared_ptr<Turn>> issued_;
  std::deque<std::shared_ptr<Turn>> held_;  // From the first that must wait on.
  std::deque<std::shared_ptr<Turn>> open_;  // The collectives that are issued, without an outcome.
  std::weak_ptr<Turn> latest_;              // That the program has asked for.
  int open_with_copies_ = 0;
  int running_callbacks_ = 0;  // More than one if a callback waits for a later turn.
  // Unless that is waiting for a collective of this group.
  std::optional<Clock::time_point> in_callback_since_;
  uint64_t turns_ = 0;
  Disturbances disturbances_;
  std::optional<Error> stop_;
  bool is_finishing_ = false;
  bool is_over_ = false;  // The group's thread ends no more turns, so whoever adds one must.
};

}  // namespace lc::pytorch
