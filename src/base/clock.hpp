#pragma once

#include "base/types.hpp"

namespace lc {

// For drivers only: the protocol core is told the time.
inline Time monotonic_now() { return std::chrono::steady_clock::now().time_since_epoch(); }

// Until the wall clock next shows a multiple of `period`. Threads that wake then interrupt all of a
// job's ranks in the same step, and not some rank in every step (journal/watchdogs-in-step.md).
inline Duration time_to_common_tick(Duration period) {
  return period - std::chrono::system_clock::now().time_since_epoch() % period;
}

}  // namespace lc
