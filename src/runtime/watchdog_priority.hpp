#pragma once

#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "base/system_calls.hpp"
#include "base/thread.hpp"
#include "base/types.hpp"

namespace lc::runtime {

// Keeps the watchdog thread running while its rank computes. A real-time thread gives its core to
// nobody of its own priority or below, so the watchdog must be above it, or on another core.
// A rank that raises its priority later may leave the watchdog no core on which to notice that. So
// where the process has the right, a *lifter* thread at the top priority does nothing but look.
// If the watchdog is overdue, it looks at the program's other threads too.
// To be made on the rank's thread.
class WatchdogPriority {
 public:
  ~WatchdogPriority();

  // Both on the watchdog's thread. The second follows a rank that changes its priority later.
  void take();
  void follow_rank(Time now);

 private:
  void lift(int priority);
  void run_lifter();

  pid_t rank_thread_ = own_thread_id();
  pid_t watchdog_thread_ = 0;
  std::atomic<int> followed_ = 0;  // The rank's highest real-time priority so far.
  std::atomic<Time> due_at_{};

  std::mutex mutex_;
  std::condition_variable stop_;
  bool stopping_ = false;
  BackgroundThread lifter_;
};

}  // namespace lc::runtime
