#pragma once

// How much slower a rival plan is than the favourite, from calls that directly followed each other.
// A drift or a change of regime hits both calls of a pair alike, and so drops out.
//
// The estimate is Bayesian. Before any sample, a neighbour of a good plan is taken to be a little
// worse; the noisier the network, the more samples it takes to overturn that. Outliers are pulled
// in to the edge of the noise, so one burst or stall decides nothing.
//
// All figures are in thousandths, and whole: nodes in different rounding modes must choose alike.

#include "protocol/plan/recent_samples.hpp"

namespace lc::protocol {

// By how much `time` is the longer, relative to the mean of the two and within a factor of 5/3.
int64_t gap_permille(Duration time, Duration other);

class PairedComparison {
 public:
  struct Estimate {
    int64_t gap_permille;
    int64_t error_permille;  // A standard deviation.
  };

  void add(int64_t gap_permille) { gaps_.add(gap_permille); }
  size_t pairs() const { return gaps_.size(); }
  bool full() const { return pairs() == kMostPairs; }
  // `noise_permille` is the standard deviation of the gap between two calls with one plan.
  Estimate estimate(int64_t noise_permille) const;

 private:
  static constexpr size_t kMostPairs = 24;

  RecentSamples<kMostPairs> gaps_;
};

}  // namespace lc::protocol
