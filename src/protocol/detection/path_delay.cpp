#include "protocol/detection/path_delay.hpp"

#include <algorithm>

namespace lc::protocol::recovery {

namespace {

// Each of these minima rises by one part in so many of the time that passes. The second must only
// outrun the drift between two clocks.
constexpr int kUsualDivisor = 16;
constexpr int kQuickestDivisor = 1024;
// Keeps arithmetic on what came over the wire from overflowing.
constexpr uint64_t kTimeMask = UINT64_MAX >> 3;

}  // namespace

void PathDelay::note(const Heartbeat& heartbeat, Time now) {
  serial_ = heartbeat.serial & kTimeMask;
  arrived_at_ = now;
  if (heartbeat.echo == 0) return;
  round_trip_ = std::max(now - Time(heartbeat.echo & kTimeMask), Duration(0));
  if (!measured_at_) latest_.fill(usual_ = quickest_ = round_trip_);
  std::shift_right(latest_.begin(), latest_.end(), 1);
  latest_.front() = round_trip_;
  const Duration elapsed = now - measured_at_.value_or(now);
  measured_at_ = now;
  usual_ = std::min(round_trip_, usual_ + elapsed / kUsualDivisor);
  quickest_ = std::min(round_trip_, quickest_ + elapsed / kQuickestDivisor);
  const Duration lag_and_offset = now - Time(serial_);
  if (round_trip_ == quickest_) offset_ = lag_and_offset - round_trip_ / 2;
  lag_ = std::clamp(lag_and_offset - offset_, Duration(0), round_trip_);
}

}  // namespace lc::protocol::recovery
