#include "protocol/schedule/slowness.hpp"

#include <algorithm>
#include <cmath>

namespace lc::protocol {

namespace {
// Other traffic that covers only a part of an operation stays below this.
constexpr double kLeastLimit = 0.35;
// No single sample wipes out the others, nor passes for more noise than it is.
constexpr double kLeastExcess = -0.125;
constexpr double kMostExcess = 1;
constexpr double kNoisesInLimit = 4;
constexpr double kSmoothing = 4;
}  // namespace

bool SlownessTest::add(double excess) {
  excess = std::clamp(excess, kLeastExcess, kMostExcess);
  const double limit = std::max(kLeastLimit, kNoisesInLimit * noise_);
  sum_ = std::clamp(sum_ + excess, 0.0, limit);
  noise_ += (std::abs(excess - last_) - noise_) / kSmoothing;
  last_ = excess;
  return sum_ == limit && excess > 0;
}

}  // namespace lc::protocol
