#pragma once

#include <unistd.h>

#include <atomic>

#include "base/fd.hpp"
#include "base/system_calls.hpp"
#include "base/thread.hpp"
#include "base/types.hpp"

namespace lc::runtime {

// Keeps the watchdog thread running while its rank computes. A real-time thread gives its core to
// nobody of its own priority or below, so the watchdog must be above it, or on another core.
// A rank that raises its priority later may leave the watchdog no core on which to notice that. So
// where the process has the right, a *lifter* thread at the top priority looks in its stead.
// That sleeps on an alarm which the watchdog keeps putting off, and so costs nothing while the
// watchdog is punctual. If that is long overdue, it is lifted above all of the program's threads,
// and so above any ordinary one.
// To be made on the rank's thread.
class WatchdogPriority {
 public:
  ~WatchdogPriority();

  // Both on the watchdog's thread. The second follows a rank that changes its priority later.
  void take();
  void prepare_to_sleep(Time now, Time until);

 private:
  void set_alarm(Duration after) const;
  void follow_rank();
  void lift(int priority);
  void run_lifter();

  pid_t rank_thread_ = own_thread_id();
  pid_t watchdog_thread_ = 0;
  std::atomic<int> followed_ = -1;  // The highest priority that it has been lifted above.
  Time next_look_{};
  std::atomic<Time> due_at_{};  // For the watchdog to wake.

  Fd alarm_;
  std::atomic<bool> stopping_ = false;
  BackgroundThread lifter_;
};

}  // namespace lc::runtime
