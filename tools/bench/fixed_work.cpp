#include "bench/fixed_work.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "base/clock.hpp"

namespace lc::bench {
namespace {

// A cache miss is shorter than this, and an interrupt is longer.
constexpr Duration kShortestInterruption = std::chrono::microseconds(1);
// For a slow clock, or a build with a sanitizer.
constexpr int kReadingsInAnInterruption = 10;

Duration usual_reading_time() {
  std::array<Duration, 255> gaps{};
  Time last = monotonic_now();
  for (Duration& gap : gaps) {
    const Time now = monotonic_now();
    gap = now - std::exchange(last, now);
  }
  std::ranges::sort(gaps);
  return gaps[gaps.size() / 2];
}

}  // namespace

FixedWork::FixedWork()
    : longest_gap_(
          std::max(kShortestInterruption, kReadingsInAnInterruption * usual_reading_time())) {}

Time FixedWork::run(Duration amount) const {
  Time last = monotonic_now();
  while (amount > Duration::zero()) {
    const Time now = monotonic_now();
    amount -= std::min(now - std::exchange(last, now), longest_gap_);
  }
  return last;
}

}  // namespace lc::bench
