#pragma once

#include <algorithm>

#include "base/types.hpp"

namespace lc {

// Whether a thread can afford to yield its core. Another program that computes there gets a whole
// time slice for each yield, however low its priority, so the thread had better sleep instead. But
// on any machine a core is taken away now and then, and that must not change how a job runs. So
// yields may lose a few percent of the time, and two slices at once. Valid when zero.
class YieldBudget {
 public:
  bool allows(Time now) const { return paid_at_ - now <= kPause; }
  // A yield that began at `start` has left the core to others for `lost`.
  void note(Time start, Duration lost) {
    if (lost > kLongestYield)
      paid_at_ =
          std::max(paid_at_, start) + kPause * std::min(lost, kSlice).count() / kSlice.count();
  }

 private:
  static constexpr Duration kLongestYield = std::chrono::microseconds(500);
  static constexpr Duration kSlice = std::chrono::milliseconds(2);
  static constexpr Duration kPause = std::chrono::milliseconds(100);  // For each slice.

  Time paid_at_{};
};

}  // namespace lc
