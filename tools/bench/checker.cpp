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
  size_t elements = sums.vector.size();
  for (const auto part : sums.later_parts) elements += part.size();
  if (elements != plan_.vector_count) {
    ++checks_.wrong;
  } else if (!sums.vector.empty()) {
    hashes = check_vector(step, sums, stop);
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

// Only a block that lies in two parts is copied.
std::span<const double> Checker::block_of(const Sums& sums, size_t first) {
  const size_t length = std::min(kBlockElements, plan_.vector_count - first);
  joined_block_.clear();
  for (size_t index = 0; joined_block_.size() < length; ++index) {
    std::span<const double> part = index == 0 ? sums.vector : sums.later_parts[index - 1];
    const size_t skipped = std::min(first, part.size());
    first -= skipped;
    part = part.subspan(skipped, std::min(length - joined_block_.size(), part.size() - skipped));
    if (part.size() == length) return part;
    joined_block_.insert(joined_block_.end(), part.begin(), part.end());
  }
  return joined_block_;
}

StepHashes Checker::check_vector(uint64_t step, const Sums& sums, Time stop) {
  const uint64_t blocks = ceil_div(plan_.vector_count, kBlockElements);
  const uint64_t common_block = mix(step) % blocks;
  Comparison total;
  const auto check_block = [&](uint64_t places_after_common) {
    const size_t first = (common_block + places_after_common) % blocks * kBlockElements;
    const Comparison block =
        reference_.compare(workload::vector_slot(step, first), block_of(sums, first));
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
