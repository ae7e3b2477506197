#pragma once

// A blocking collective other than the allreduce, for a sweep. Its data are whole numbers that
// follow from the step, so every rank checks its whole output without a reference.

#include <array>
#include <cstdint>

namespace lc::bench {

inline constexpr std::array kCollectiveNames = {
    "allreduce",  "reduce",   "reduce_scatter", "sum_terms", "broadcast", "allgather",
    "allgatherv", "alltoall", "alltoallv",      "gather",    "gatherv",   "scatter",
    "scatterv",   "halo",     "halo_bounded",   "barrier",   "save",      "restore"};

class SingleCall {
 public:
  virtual ~SingleCall() = default;

  // Collective. Makes the step's input, and spoils the output.
  virtual void fill(uint32_t step) = 0;
  virtual void run() = 0;
  // Collective. The wrong elements on this rank.
  virtual int64_t count_wrong() = 0;
};

}  // namespace lc::bench
