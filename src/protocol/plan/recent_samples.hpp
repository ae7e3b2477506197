#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "base/types.hpp"

namespace lc::protocol {

// The latest few values of something, in no order.
template <size_t kKept>
class RecentSamples {
 public:
  void add(int64_t value) { values_[added_++ % kKept] = value; }
  std::span<const int64_t> values() const { return std::span(values_).first(size()); }
  size_t size() const { return std::min<uint64_t>(added_, kKept); }

  // Of at least one value. Between two, the mean of them.
  int64_t percentile(size_t percent) const {
    std::array<int64_t, kKept> sorted = values_;
    std::ranges::fill(std::span(sorted).subspan(size()), INT64_MAX);
    std::ranges::sort(sorted);
    const size_t place = (size() - 1) * percent;
    return (sorted[place / 100] + sorted[ceil_div(place, 100)]) / 2;
  }
  int64_t median() const { return percentile(50); }

 private:
  std::array<int64_t, kKept> values_{};
  uint64_t added_ = 0;
};

}  // namespace lc::protocol
