#pragma once

// The right answers. They come from MPFR and share no code with the library's own sums.
//
// Every element of every step is the sum of one slot of the ranks' rings (workload/inputs.hpp), so
// a table of kRingSlots sums answers for a whole run. Each rank works out its share of the table
// before the clock starts, which takes the same few milliseconds in a job of any size.

#include "bench/collectives.hpp"
#include "bench/comparison.hpp"
#include "workload/inputs.hpp"

namespace lc::bench {

class Reference {
 public:
  static constexpr size_t kMaxRun = 2048;

  // Collective.
  Reference(Collectives& job, const workload::Inputs& inputs);

  // At most kMaxRun results, for consecutive slots. The tolerance is what plain additions, in any
  // order, could explain.
  Comparison compare(uint32_t first_slot, std::span<const double> results) const;

 private:
  // Both go on for kMaxRun slots into a second round, so that no run wraps.
  std::vector<double> sums_;
  std::vector<double> tolerances_;
};

}  // namespace lc::bench
