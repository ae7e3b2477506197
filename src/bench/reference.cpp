#include "bench/reference.hpp"

#include <mpfr.h>

#include <bit>
#include <cmath>
#include <limits>

#include "base/hash.hpp"

namespace lc::bench {
namespace {

using workload::kRingSlots;

double exact_sum(std::span<const double> terms) {
  // From the least subnormal to 2^64 times the largest double: no addition ever rounds.
  constexpr mpfr_prec_t kBits = 1074 + 1024 + 64;
  MPFR_DECL_INIT(total, kBits);
  mpfr_set_zero(total, -1);  // The one zero that leaves the sign of any other alone.
  for (const double term : terms) mpfr_add_d(total, total, term, MPFR_RNDN);
  return mpfr_get_d(total, MPFR_RNDN);
}

// Each of n - 1 additions errs by at most half an epsilon of the sum of the magnitudes.
double rounding_bound(std::span<const double> terms) {
  double magnitudes = 0;
  for (const double term : terms) magnitudes += std::abs(term);
  return terms.size() * std::numeric_limits<double>::epsilon() * magnitudes;
}

std::vector<double> completed(Collectives& job, std::span<int64_t> own_share) {
  job.combine(own_share, Combine::kSum);
  std::vector<double> table(kRingSlots + Reference::kMaxRun);
  for (size_t slot = 0; slot < table.size(); ++slot) {
    table[slot] = std::bit_cast<double>(own_share[slot % kRingSlots]);
  }
  return table;
}

// Two lanes exist on every 64-bit processor, and keep up with memory.
using Doubles = double __attribute__((vector_size(16)));
using Words = uint64_t __attribute__((vector_size(16)));

class Comparer {
 public:
  void add(Doubles results, Doubles sums, Doubles tolerances) {
    const Words difference = std::bit_cast<Words>(results) ^ std::bit_cast<Words>(sums);
    const auto error = std::bit_cast<Doubles>(std::bit_cast<Words>(results - sums) & kMagnitude);
    within_ &= std::bit_cast<Words>(error <= tolerances);
    differences_ |= difference;
    // Fletcher's checksum: the second sum makes it depend on position.
    first_sum_ += difference;
    second_sum_ += first_sum_;
  }

  Comparison result() const {
    return {.differs = (differences_[0] | differences_[1]) != 0,
            .beyond_rounding = (within_[0] & within_[1]) == 0,
            .hash = mix(first_sum_[0], first_sum_[1], second_sum_[0], second_sum_[1])};
  }

 private:
  static constexpr uint64_t kMagnitude = ~uint64_t{0} >> 1;

  Words within_ = ~Words{};
  Words differences_{};
  Words first_sum_{};
  Words second_sum_{};
};

}  // namespace

Reference::Reference(Collectives& job, const workload::Inputs& inputs) {
  std::vector<int64_t> sums(kRingSlots);
  std::vector<int64_t> tolerances(kRingSlots);
  std::vector<double> terms(job.size());
  for (uint64_t slot = job.rank(); slot < kRingSlots; slot += job.size()) {
    for (Rank rank = 0; rank < terms.size(); ++rank) terms[rank] = inputs.draw(rank, slot);
    sums[slot] = std::bit_cast<int64_t>(exact_sum(terms));
    tolerances[slot] = std::bit_cast<int64_t>(rounding_bound(terms));
  }
  sums_ = completed(job, sums);
  tolerances_ = completed(job, tolerances);
}

Comparison Reference::compare(uint32_t first_slot, std::span<const double> results) const {
  const double* sums = &sums_[first_slot];
  const double* tolerances = &tolerances_[first_slot];
  Comparer comparer;
  size_t i = 0;
  for (; i + 1 < results.size(); i += 2) {
    comparer.add(Doubles{results[i], results[i + 1]}, Doubles{sums[i], sums[i + 1]},
                 Doubles{tolerances[i], tolerances[i + 1]});
  }
  if (i < results.size()) {
    comparer.add(Doubles{results[i]}, Doubles{sums[i]}, Doubles{tolerances[i]});
  }
  return comparer.result();
}

}  // namespace lc::bench
