#pragma once

#include <atomic>
#include <climits>

#include "base/types.hpp"

namespace lc::shm {

// Lets a node's ranks sleep until something changes: an eventcount on a futex. Lives in shared
// memory, and is zero at first. Waking costs one load while nobody sleeps.
class alignas(kCacheLineBytes) WaitQueue {
 public:
  // Call after storing the change.
  void wake(int sleepers_to_wake = INT_MAX);
  // The same, if the change was stored with no more than release order. Wakes all.
  void wake_after_release() {
    if (sleepers_.fetch_add(0) > 0) wake();
  }

  bool has_sleepers() const { return sleepers_.load() > 0; }

  // Sleeps unless `has_news`, which is asked at a moment after which no wake-up can be missed.
  template <typename Check>
  void sleep_unless(Check has_news, Duration timeout) {
    sleepers_.fetch_add(1);
    const uint32_t wakes = wakes_.load();
    if (!has_news()) sleep(wakes, timeout);
    sleepers_.fetch_sub(1);
  }

 private:
  void sleep(uint32_t wakes_seen, Duration timeout);

  std::atomic<uint32_t> sleepers_;
  std::atomic<uint32_t> wakes_;
};

}  // namespace lc::shm
