// The hash is of the bits in which each result differs from its sum: their total, and their total
// weighted by position. Vectors get the second without a multiplication, as Fletcher's checksum
// does, by adding up the running values of the first.

#include "bench/comparison.hpp"

#include "base/hash.hpp"

// As in base/digest.cpp, since this file too has a list of instruction sets of its own.
#define GetIndex GetIndexForComparisons  // NOLINT(readability-identifier-naming)

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "bench/comparison.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace lc::bench::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

struct Totals {
  uint64_t any_difference = 0;
  uint64_t any_excess = 0;
  uint64_t plain = 0;
  uint64_t weighted = 0;
};

// Takes the elements from `first` on, as far as whole vectors go, and returns where it stopped.
template <typename Doubles>
size_t add_vectors(Doubles doubles, size_t first, std::span<const double> results,
                   const double* sums, const double* tolerances, Totals& totals) {
  const hn::RebindToUnsigned<Doubles> words;
  const size_t lanes = hn::Lanes(doubles);
  auto differences = hn::Zero(words), excess = differences;
  auto plain = differences, running = differences;
  size_t end = first;
  for (; end + lanes <= results.size(); end += lanes) {
    const auto result = hn::LoadU(doubles, &results[end]);
    const auto sum = hn::LoadU(doubles, sums + end);
    const auto within = hn::Le(hn::Abs(hn::Sub(result, sum)), hn::LoadU(doubles, tolerances + end));
    excess = hn::Or(excess, hn::VecFromMask(words, hn::RebindMask(words, hn::Not(within))));
    const auto difference = hn::BitCast(words, hn::Xor(result, sum));
    differences = hn::Or(differences, difference);
    plain = hn::Add(plain, difference);
    running = hn::Add(running, plain);
  }
  for (size_t lane = 0; lane < lanes; ++lane) {
    totals.any_difference |= hn::ExtractLane(differences, lane);
    totals.any_excess |= hn::ExtractLane(excess, lane);
    totals.plain += hn::ExtractLane(plain, lane);
    totals.weighted +=
        (end + lane) * hn::ExtractLane(plain, lane) - lanes * hn::ExtractLane(running, lane);
  }
  return end;
}

Comparison compare_run(std::span<const double> results, const double* sums,
                       const double* tolerances) {
  Totals totals;
  const size_t rest = add_vectors(hn::ScalableTag<double>(), 0, results, sums, tolerances, totals);
  add_vectors(hn::CappedTag<double, 1>(), rest, results, sums, tolerances, totals);
  return {totals.any_difference != 0, totals.any_excess != 0, mix(totals.plain, totals.weighted)};
}

}  // namespace lc::bench::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace lc::bench {

HWY_EXPORT(compare_run);

Comparison compare(std::span<const double> results, const double* sums, const double* tolerances) {
  return HWY_DYNAMIC_DISPATCH(compare_run)(results, sums, tolerances);
}

}  // namespace lc::bench
#endif
