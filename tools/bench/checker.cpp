#include "bench/checker.hpp"

#include <algorithm>
#include <cstring>

#include "base/clock.hpp"
#include "base/hash.hpp"

namespace lc::bench {
namespace {

constexpr size_t kBlockElements = Reference::kMaxRun;

}  // namespace

Checker::Checker(Collectives& job, const workload::Inputs& inputs, const ExchangePlan& plan)
    : inputs_(inputs),
      plan_(plan),
      reference_(job, inputs),
      rank_(job.rank()),
      ranks_(job.size()),
      must_be_exact_(job.sums_exactly()) {}

StepHashes Checker::check(uint64_t step, const Sums& sums, Time stop) {
  check_halo(step);
  Comparison scalar;
  if (plan_.has_scalar) scalar = reference_.compare(workload::scalar_slot(step), {&sums.scalar, 1});
  count(scalar);
  StepHashes hashes;
  if (sums.vector.size() != plan_.vector_count) {
    ++checks_.wrong;
  } else if (!sums.vector.empty()) {
    hashes = check_vector(step, sums.vector, stop);
  }
  hashes.common += scalar.hash;
  return hashes;
}

void Checker::check_halo(uint64_t step) {
  bool differs = false;
  for (size_t direction = 0; direction < plan_.receives.size(); ++direction) {
    const HaloBlock& block = plan_.receives[direction];
    expected_block_.resize(block.bytes.size());
    inputs_.write_halo(block.peer, step, direction, expected_block_);
    differs |= std::memcmp(block.bytes.data(), expected_block_.data(), block.bytes.size()) != 0;
  }
  checks_.wrong += differs;
}

StepHashes Checker::check_vector(uint64_t step, std::span<const double> vector, Time stop) {
  const uint64_t blocks = ceil_div(vector.size(), kBlockElements);
  const uint64_t common_block = mix(step) % blocks;
  Comparison total;
  const auto check_block = [&](uint64_t places_after_common) {
    const size_t first = (common_block + places_after_common) % blocks * kBlockElements;
    const Comparison block =
        reference_.compare(workload::vector_slot(step, first),
                           vector.subspan(first, std::min(kBlockElements, vector.size() - first)));
    total.differs |= block.differs;
    total.beyond_rounding |= block.beyond_rounding;
    total.hash += mix(first, block.hash);  // A sum, because ranks take the blocks in any order.
  };

  check_block(0);
  StepHashes hashes{.common = total.hash};
  const uint64_t others = blocks - 1;
  const uint64_t share = ceil_div(others, ranks_);
  uint64_t done = 0;
  for (; done < others && (done < share || monotonic_now() < stop); ++done) {
    check_block(1 + (rank_ * share + done) % others);
  }
  if (done == others) hashes.whole = total.hash;

  checks_.blocks_checked += 1 + done;
  checks_.blocks_received += blocks;
  count(total);
  return hashes;
}

void Checker::count(const Comparison& result) {
  checks_.inexact += result.differs;
  checks_.wrong += must_be_exact_ ? result.differs : result.beyond_rounding;
}

}  // namespace lc::bench
