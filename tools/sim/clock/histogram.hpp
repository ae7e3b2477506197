#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <functional>

#include "base/types.hpp"

namespace lc::sim {

// Counts times in buckets that are at most 1/32 as wide as the times in them.
class Histogram {
 public:
  void add(Duration time) {
    const uint64_t ns = time.count();
    const int shift = std::max(0, static_cast<int>(std::bit_width(ns)) - kBits - 1);
    ++counts_[(shift << kBits) + (ns >> shift)];
    ++total_;
  }

  Histogram& operator+=(const Histogram& other) {
    std::ranges::transform(counts_, other.counts_, counts_.begin(), std::plus());
    total_ += other.total_;
    return *this;
  }

  // The lower edge of the bucket that holds it. Zero if nothing was counted.
  Duration percentile(uint64_t percent) const {
    uint64_t bucket = 0;
    for (uint64_t seen = counts_[0]; 100 * seen < percent * total_;) seen += counts_[++bucket];
    const int shift = std::max(0, static_cast<int>(bucket >> kBits) - 1);
    return Duration((bucket - (shift << kBits)) << shift);
  }

 private:
  static constexpr int kBits = 5;

  std::array<uint64_t, 64 << kBits> counts_{};
  uint64_t total_ = 0;
};

}  // namespace lc::sim
