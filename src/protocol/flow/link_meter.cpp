#include "protocol/flow/link_meter.hpp"

#include <utility>

namespace lc::protocol {

namespace {

// A least lag rises by one part in this many of the time that passes: more than clocks drift.
constexpr int kDriftDivisor = 4096;
constexpr int kSmoothing = 16;
// By then the mean has forgotten where it began.
constexpr uint64_t kLeastRoundTrips = 3 * uint64_t{kSmoothing};
// Anything more is a path that has been idle, or nonsense from a peer.
constexpr Duration kLongestRoundTrip = std::chrono::milliseconds(100);

// Stamps come off the wire, so arithmetic on them must not overflow.
Duration bounded(Duration time) {
  return std::clamp(time, Duration::min() / 8, Duration::max() / 8);
}

}  // namespace

Duration LinkMeter::observe(Time now, Path& path, const Stamp& stamp, uint64_t payload_bytes) {
  const Duration lag = now - bounded(stamp.sent);
  path = {std::min(lag, bounded(path.least_lag) + (now - path.heard) / kDriftDivisor), now};
  if (stamp.least_lag != Stamp::kUnknown)
    observe_round_trip(path.least_lag + bounded(stamp.least_lag));
  if (payload_bytes == 0) return Duration::zero();

  const Duration excess = lag - path.least_lag;
  const Duration on_wire = profile_.time_for(payload_bytes);
  const Duration no_queue =
      profile_.time_for(stamp.backlog_bytes) + std::max(on_wire, now - caught_up_);
  delays_ = {std::max(Duration::zero(), excess - no_queue), delays_[0], delays_[1]};
  const bool waited = std::min(excess, now - caught_up_) > 2 * on_wire;
  profile_.waited_share += (static_cast<float>(waited) - profile_.waited_share) / 256;
  observe_rate(now, excess, payload_bytes);
  return delays_[0] + on_wire;
}

// All of a peer's messages may wait, so the clocks are compared by the way back.
Duration LinkMeter::time_unread(Time now, const Stamp& stamp) const {
  if (stamp.sent == kNever || stamp.least_lag == Stamp::kUnknown) return Duration::zero();
  const Duration round_trip = now - bounded(stamp.sent) + bounded(stamp.least_lag);
  return std::max(Duration::zero(), std::min(round_trip - profile_.round_trip, now - caught_up_));
}

// This follows the median, since a send that loses its core takes a thousand times as long.
void LinkMeter::observe_send(Duration took) {
  Duration& usual = profile_.send_time;
  const Duration step = usual / kSmoothing + Duration(1);
  usual = usual == Duration::zero() ? took : std::clamp(took, usual - step, usual + step);
}

// The mean creeps up under lasting congestion, so the profile has the least that it has been.
void LinkMeter::observe_round_trip(Duration round_trip) {
  round_trip = std::clamp(round_trip, Duration::zero(), kLongestRoundTrip);
  mean_round_trip_ += (round_trip - mean_round_trip_) / kSmoothing;
  if (++round_trips_ == kLeastRoundTrips || mean_round_trip_ < profile_.round_trip)
    profile_.round_trip = mean_round_trip_;
}

// The link was idle if this payload set out well after the one before had come.
void LinkMeter::observe_rate(Time now, Duration excess_lag, uint64_t payload_bytes) {
  const bool was_idle = now - std::exchange(last_payload_, now) > excess_lag + 2 * mean_round_trip_;
  rate_.observe(now, std::max(caught_up_, now - excess_lag), payload_bytes, was_idle);
  profile_.bytes_per_ns = rate_.best();
}

}  // namespace lc::protocol
