#include "protocol/schedule/slowness.hpp"

#include <algorithm>
#include <cmath>

namespace lc::protocol {

namespace {
// Other traffic that covers only a part of an operation stays below this.
constexpr double kLeastLimit = 0.35;
// No single sample wipes out the others.
constexpr double kLeastExcess = -0.125;
constexpr double kNoisesInLimit = 4;
// The start of a fault is a change too, and must not hide what follows.
constexpr double kLargestChange = 0.4;
// A link whose rate holds for some operations and then jumps is noisy too, so jumps are remembered.
constexpr double kSmoothingUp = 4;
constexpr double kSmoothingDown = 12;
}  // namespace

bool SlownessTest::add(double gain, double slowdown) {
  const double noise = std::max(noise_, assumed_noise_);
  assumed_noise_ -= assumed_noise_ / kSmoothingUp;
  const double excess = std::max(kLeastExcess, std::log(gain) - noise);
  const double limit = std::max(kLeastLimit, kNoisesInLimit * noise);
  sum_ = std::clamp(sum_ + excess, 0.0, limit);
  const double change = std::abs(std::log(slowdown / last_slowdown_.value_or(slowdown)));
  noise_ += (std::min(change, kLargestChange) - noise_) /
            (change > noise_ ? kSmoothingUp : kSmoothingDown);
  last_slowdown_ = slowdown;
  return sum_ == limit && excess > 0;
}

}  // namespace lc::protocol
