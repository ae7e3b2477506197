#pragma once

#include <cmath>

#include "base/types.hpp"

namespace lc::sim {

// An exponentially distributed delay, as a function of 64 random bits.
inline Duration exponential_delay(Duration mean, uint64_t bits) {
  if (mean == Duration::zero()) return mean;
  return std::chrono::round<Duration>(mean * -std::log1p(-0x1p-53 * (bits >> 11)));
}

}  // namespace lc::sim
