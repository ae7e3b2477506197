#pragma once

#include <algorithm>
#include <vector>

#include "base/check.hpp"
#include "base/types.hpp"

namespace lc::calibrate {

// Repeats of one measurement. Probes report quantiles, which a stall of the machine hardly moves.
class Samples {
 public:
  void add(double value) { values_.insert(std::ranges::upper_bound(values_, value), value); }
  void add(Duration time) { add(static_cast<double>(time.count())); }

  size_t size() const { return values_.size(); }
  double median() const { return quantile(0.5); }
  // `share` is below 1.
  double quantile(double share) const {
    LC_CHECK(!values_.empty());
    return values_[static_cast<size_t>(share * values_.size())];
  }

 private:
  std::vector<double> values_;  // Sorted.
};

}  // namespace lc::calibrate
