#pragma once

#include <array>
#include <optional>

#include "protocol/core/observation.hpp"

namespace lc::protocol {

// How long a node waits for a peer before it treats that peer as late: about one round trip.
class LateThreshold {
 public:
  explicit LateThreshold(std::optional<Duration> forced) : forced_(forced) {
    seen_.fill(Observation::kUnknown);
  }

  // The minimum is used: waiting for a late rank can lengthen a sample, but nothing can shorten
  // one.
  void observe(Duration round_trip) {
    if (round_trip == Observation::kUnknown) return;
    seen_[next_++ % seen_.size()] = round_trip;
    least_ = std::ranges::min(seen_);
  }
  Duration get() const {
    return forced_.value_or(next_ == 0 ? kAtFirst : std::min(least_, kLongest));
  }
  // The round trip itself, once there are enough samples that one of them should be right.
  std::optional<Duration> round_trip() const {
    if (next_ < seen_.size() / 2) return std::nullopt;
    return least_;
  }

 private:
  static constexpr Duration kAtFirst = std::chrono::microseconds(200);
  static constexpr Duration kLongest = std::chrono::milliseconds(100);

  std::optional<Duration> forced_;
  std::array<Duration, 8> seen_;
  Duration least_ = Observation::kUnknown;
  uint64_t next_ = 0;
};

}  // namespace lc::protocol
