#include "bench/reference.hpp"

#include <mpfr.h>

#include <bit>
#include <cmath>
#include <limits>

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

}  // namespace

Reference::Reference(Collectives& job, const workload::Inputs& inputs) {
  std::vector<int64_t> sums(kRingSlots);
  std::vector<int64_t> tolerances(kRingSlots);
  std::vector<double> terms(inputs.rings(job.size()));
  for (uint64_t slot = job.rank(); slot < kRingSlots; slot += job.size()) {
    for (uint32_t ring = 0; ring < terms.size(); ++ring) terms[ring] = inputs.draw(ring, slot);
    sums[slot] = std::bit_cast<int64_t>(exact_sum(terms));
    tolerances[slot] = std::bit_cast<int64_t>(rounding_bound(terms));
  }
  sums_ = completed(job, sums);
  tolerances_ = completed(job, tolerances);
}

Comparison Reference::compare(uint32_t first_slot, std::span<const double> results) const {
  return bench::compare(results, &sums_[first_slot], &tolerances_[first_slot]);
}

}  // namespace lc::bench
