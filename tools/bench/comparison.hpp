#pragma once

#include <cstdint>
#include <span>

namespace lc::bench {

// How a run of results compares with the reference.
struct Comparison {
  bool differs = false;          // In any bit.
  bool beyond_rounding = false;  // By more than its tolerance.
  uint64_t hash = 0;             // Equal on ranks that hold equal results, on any processor.
};

// Takes as long whether or not the results differ, so that libraries which round are not slowed
// down by being checked. The two arrays are at least as long as `results`.
Comparison compare(std::span<const double> results, const double* sums, const double* tolerances);

}  // namespace lc::bench
