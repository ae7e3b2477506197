#include "protocol/plan/paired_comparison.hpp"

namespace lc::protocol {

namespace {

constexpr int64_t kWidestGapPermille = 500;
// What neighbours of the starting plan cost, over the modelled machines and sizes.
constexpr PairedComparison::Estimate kPrior{50, 100};
// Beyond this many deviations from the median, a gap is an outlier.
constexpr int64_t kOutlierDeviations = 2;

int64_t square_root(int64_t square) {
  int64_t root = 0;
  while (root * root < square) ++root;
  return root;
}

}  // namespace

int64_t gap_permille(Duration time, Duration other) {
  const int64_t gap = 2000 * (time - other).count() / std::max<int64_t>(1, (time + other).count());
  return std::clamp(gap, -kWidestGapPermille, kWidestGapPermille);
}

PairedComparison::Estimate PairedComparison::estimate(int64_t noise_permille) const {
  if (pairs() == 0) return kPrior;
  const int64_t count = pairs();
  const int64_t middle = gaps_.median();
  const int64_t reach = kOutlierDeviations * noise_permille;
  int64_t total = 0;
  for (const int64_t gap : gaps_.values()) total += std::clamp(gap, middle - reach, middle + reach);

  // A trial is in two pairs, with the calls before and after it, so pairs are not independent.
  const int64_t variance = 3 * noise_permille * noise_permille / (2 * count);
  const int64_t prior_variance = kPrior.error_permille * kPrior.error_permille;
  const int64_t both = variance + prior_variance;
  return {(total * prior_variance / count + kPrior.gap_permille * variance) / both,
          square_root(variance * prior_variance / both)};
}

}  // namespace lc::protocol
