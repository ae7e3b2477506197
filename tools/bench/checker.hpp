#pragma once

// Checks one rank's results of a step during the next step's compute time.
//
// Reading a whole vector can take longer than that, so it is checked in blocks. Some are *due*
// whatever the time: one block that every rank checks, and this rank's share of the others. The
// shares move with each step and together cover the vector, so some rank sees every element of
// every step. The remaining blocks are checked for as long as there is time.

#include <optional>

#include "bench/collectives.hpp"
#include "bench/reference.hpp"

namespace lc::bench {

// For comparing ranks with each other, which matters where they may differ from the reference.
struct StepHashes {
  uint64_t common = 0;            // Of the 8-byte sum and the block that every rank checks.
  std::optional<uint64_t> whole;  // Of the vector, if there was time for all of it.
};

// A result is what one operation of one step gave to one rank.
struct CheckCounts {
  int64_t wrong = 0;
  int64_t inexact = 0;  // Sums that differ from the reference in any bit.
  int64_t blocks_checked = 0;
  int64_t blocks_received = 0;
};

class Checker {
 public:
  // Collective. `plan` must outlive the checker.
  Checker(Collectives& job, const workload::Inputs& inputs, const ExchangePlan& plan);

  // Does what is due, and goes on until `stop` at the latest.
  StepHashes check(uint64_t step, const Sums& sums, Time stop);
  const CheckCounts& checks() const { return checks_; }

 private:
  void check_halo(uint64_t step);
  StepHashes check_vector(uint64_t step, const Sums& sums, Time stop);
  std::span<const double> block_of(const Sums& sums, size_t first);
  void count(const Comparison& result);

  const workload::Inputs inputs_;
  const ExchangePlan& plan_;
  const Reference reference_;
  const Rank rank_;
  const uint32_t ranks_;
  const bool must_be_exact_;
  Bytes expected_block_;
  std::vector<double> joined_block_;
  CheckCounts checks_;
};

}  // namespace lc::bench
