#include "bench/comparison.hpp"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cmath>
#include <set>
#include <vector>

namespace lc::bench {
namespace {

TEST(Comparison, EveryInstructionSetSeesEachElementAndHashesAlike) {
  constexpr size_t kCount = 21;
  const std::vector<double> sums(kCount, 1);
  const std::vector<double> tolerances(kCount, 0.5);
  std::set<uint64_t> hashes;
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_FALSE(compare(sums, sums.data(), tolerances.data()).differs);
    for (size_t spoiled = 0; spoiled < kCount; ++spoiled) {
      for (const double value : {1.25, 0.25, double{NAN}}) {
        std::vector<double> results = sums;
        results[spoiled] = value;
        results[(spoiled + 1) % kCount] = std::nextafter(1.0, 2.0);
        const Comparison found = compare(results, sums.data(), tolerances.data());
        EXPECT_TRUE(found.differs);
        EXPECT_EQ(found.beyond_rounding, value != 1.25);
        hashes.insert(found.hash);
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
  EXPECT_EQ(hashes.size(), 3 * kCount);
}

}  // namespace
}  // namespace lc::bench
