#pragma once

// Keeps the engine's thread asleep while a waiting rank drives the engine, and for a short while
// after, so that a program that goes from call to call never has to wake it.
//
// The thread must look now and then whether the rank is still there, but each look interrupts some
// rank, and so delays the whole job. So the longer the lease has been held without a break, the
// less often it looks.

#include <algorithm>
#include <atomic>

#include "base/types.hpp"

namespace lc::engine {

class DriverLease {
 public:
  static constexpr Duration kLength = std::chrono::microseconds(200);

  // For ranks, at every turn.
  void renew(Time now) {
    if (!is_held(now)) begin_.store(now, std::memory_order_relaxed);
    extend(now);
  }
  // The same, for one that has been taking turns ever since it last renewed.
  void extend(Time now) { end_.store(now + kLength, std::memory_order_relaxed); }
  // The caller then wakes the thread.
  void give_back() { end_ = Time{}; }

  // For the thread.
  bool is_held(Time now) const { return now < end_.load(); }
  Duration time_to_next_look(Time now) const {
    return std::clamp((now - begin_.load()) / kOversleepDivisor, kLength, kLongestSleep);
  }

 private:
  // The thread oversleeps by at most this fraction of the time that ranks have been driving.
  static constexpr int kOversleepDivisor = 8;
  static constexpr Duration kLongestSleep = 10 * kLength;

  std::atomic<Time> begin_{};
  std::atomic<Time> end_{};
};

}  // namespace lc::engine
