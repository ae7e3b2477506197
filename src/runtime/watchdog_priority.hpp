#pragma once

#include <unistd.h>

#include "base/types.hpp"

namespace lc::runtime {

// Keeps the watchdog thread running while its rank computes. A real-time thread gives its core to
// nobody of its own priority or below, so the watchdog must be above it, or on another core.
// To be made on the rank's thread.
class WatchdogPriority {
 public:
  // Both on the watchdog's thread. The second follows a rank that changes its priority later.
  void take();
  void follow_rank(Time now);

 private:
  pid_t rank_thread_ = ::gettid();
  int followed_ = 0;  // The rank's highest real-time priority so far.
  Time due_at_{0};
};

}  // namespace lc::runtime
