#pragma once

// Registers one communicator with the Watchdog and the engine, and holds the outcome if it fails.
//
// After a failure, a survivor may call lc_comm_shrink minutes later than another. The early ones
// need it meanwhile, to watch its neighbours and to make up a quorum, or a second loss would go
// unnoticed or could not be agreed on. So the monitor of the *successor*, the communicator that the
// shrink will make, starts as soon as anybody asks about it, without the program, and the shrink
// takes it over.

#include "base/error.hpp"
#include "runtime/group.hpp"
#include "runtime/process.hpp"

namespace lc::runtime {

class FailureMonitor {
 public:
  FailureMonitor(Process& process, std::shared_ptr<const Group> group)
      : process_(process), group_(std::move(group)) {
    process_.strays().watch(*this);
  }
  FailureMonitor(const FailureMonitor&) = delete;
  // Withdraws from a successor that was not taken.
  ~FailureMonitor();

  // Unless it has begun already. `starting` is for the job's first communicator. Throws if
  // another communicator has the id.
  void begin(bool starting);
  void note_use(Time now) {
    last_use_.ended_at.store(kNever, std::memory_order_relaxed);
    last_use_.began_at.store(now, std::memory_order_relaxed);
  }
  void note_idle(Time now) { last_use_.ended_at.store(now, std::memory_order_relaxed); }

  const std::shared_ptr<const Group>& group() const { return group_; }
  // Null until it is known.
  const protocol::Outcome* outcome() const { return outcome_known_ ? &outcome_ : nullptr; }
  Time failed_at() const { return failed_at_; }  // Once the outcome is known.
  // See lc_comm_on_failure.
  struct Listener {
    lc_failure_fn notify = nullptr;
    void* context = nullptr;
  };
  void listen(Listener listener);
  // The last operations of the latest request to succeed, and of the first to fail.
  void note_success(Seq last) { succeeded_.store(last, std::memory_order_relaxed); }
  void note_failure(Seq last) { failed_ = last; }
  // For lc_comm_await_verdict, if the outcome was not agreed. Throws LC_ERR_NO_QUORUM unless a
  // verdict comes that goes on from this rank's last success.
  void await_late_verdict();
  // Whether a verdict lets this rank go on.
  bool has_successor() const;
  bool has_made_its_successor() const { return has_made_its_successor_; }
  // Returns null the second time.
  std::shared_ptr<FailureMonitor> take_successor();
  bool successor_taken();
  // From the successor, unless that was taken. It cannot be taken afterwards.
  void withdraw();
  // The job ranks that no verdict blames.
  std::vector<JobRank> survivors() const;

 private:
  Watchdog::Registration registration(bool starting);
  std::optional<Watchdog::Registration> join_successor();
  void make_successor();
  void have_served();  // By this process's engine.
  void notify_if_failed();
  const std::vector<Rank>* blamed() const;

  Process& process_;
  std::shared_ptr<const Group> group_;
  bool id_is_taken_ = false;
  bool is_served_ = false;
  protocol::recovery::LastUse last_use_;
  std::atomic<Seq> succeeded_ = 0;

  // Written once, by the watchdog.
  protocol::Outcome outcome_;
  Time failed_at_{};
  std::atomic<bool> outcome_known_ = false;

  std::atomic<Seq> failed_ = 0;
  std::vector<Rank> blamed_late_;
  std::atomic<bool> has_late_verdict_ = false;
  std::optional<Error> refusal_;  // It has withdrawn for good.

  std::atomic<bool> has_listener_ = false;  // Spares the watchdog a lock that may be held.
  std::mutex listener_mutex_;
  Listener listener_;

  std::mutex mutex_;
  std::shared_ptr<FailureMonitor> successor_;
  bool successor_taken_ = false;
  std::atomic<bool> has_made_its_successor_ = false;
};

}  // namespace lc::runtime
