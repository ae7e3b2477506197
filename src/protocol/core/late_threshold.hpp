#pragma once

#include <array>
#include <optional>

#include "protocol/core/observation.hpp"

namespace lc::protocol {

// A round trip this long is spent in software rather than in switches, so every message is dear.
inline constexpr Duration kLongRoundTrip = std::chrono::microseconds(250);

// The shortest silence that a node takes for somebody's lateness: about one round trip.
class LateThreshold {
 public:
  explicit LateThreshold(std::optional<Duration> forced) : forced_(forced) {
    seen_.fill(Observation::kUnknown);
  }

  // A sample that includes a wait for a late rank is too long, and none is too short.
  void observe(Duration round_trip) {
    if (round_trip != Observation::kUnknown) seen_[next_++ % seen_.size()] = round_trip;
  }
  Duration get() const {
    const Duration least = *std::ranges::min_element(seen_);
    return forced_.value_or(next_ == 0 ? kAtFirst : std::min(least, kLongest));
  }
  // The round trip itself, once there are enough samples that one of them should be right.
  std::optional<Duration> round_trip() const {
    if (next_ < seen_.size() / 2) return std::nullopt;
    return *std::ranges::min_element(seen_);
  }

 private:
  static constexpr Duration kAtFirst = std::chrono::microseconds(200);
  static constexpr Duration kLongest = std::chrono::milliseconds(100);

  std::optional<Duration> forced_;
  std::array<Duration, 8> seen_;
  uint64_t next_ = 0;
};

}  // namespace lc::protocol
