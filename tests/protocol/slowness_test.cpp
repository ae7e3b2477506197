#include "protocol/schedule/slowness.hpp"

#include <gtest/gtest.h>

#include <array>
#include <cmath>

#include "protocol/schedule/break_even.hpp"

namespace lc::protocol {
namespace {

constexpr double kHealthy = -0.1;

SlownessTest after(std::initializer_list<double> pattern) {
  SlownessTest test;
  for (int i = 0; i < 20; ++i) {
    for (const double excess : pattern) EXPECT_FALSE(test.add(excess));
  }
  return test;
}

uint32_t samples_until_slow(SlownessTest test, double excess) {
  uint32_t samples = 1;
  while (!test.add(excess) && samples < 100) ++samples;
  return samples;
}

TEST(Slowness, IsFoundAtOnceIfGrossAndSoonIfMild) {
  EXPECT_EQ(samples_until_slow(after({kHealthy}), 0.5), 1);
  EXPECT_EQ(samples_until_slow(after({kHealthy}), 0.1), 4);
}

TEST(Slowness, ABurstNowAndThenIsForgotten) { after({kHealthy, kHealthy, 0.25, kHealthy}); }

TEST(Slowness, TakesLongerToFindInNoise) {
  EXPECT_GT(samples_until_slow(after({0.1, -0.3}), 0.5), 1);
}

Operation in_rows_of(uint16_t row_nodes, uint32_t pieces) {
  return {.count = pieces * 64, .plan = {.piece_elements = 64, .row_nodes = row_nodes}};
}

TEST(BreakEven, IsHigherWithFewRoundsOrFewSubstitutes) {
  EXPECT_NEAR(break_even(in_rows_of(32, 32), 1), 1.5, 0.02);
  EXPECT_NEAR(break_even(in_rows_of(8, 128), 1), 1.08, 0.01);
  EXPECT_NEAR(break_even(in_rows_of(8, 128), 4), 2.5 / 1.75, 0.01);
  EXPECT_TRUE(std::isinf(break_even(in_rows_of(8, 128), 5)));
}

TEST(BreakEven, CountsTheSlowestSubstitute) {
  const Operation operation = in_rows_of(8, 128);
  const auto gain = [&](double slowdown, const std::vector<double>& others) {
    return gain_of_declining(operation, slowdown, others, 0);
  };
  EXPECT_GT(gain(1.3, {}), 1.15);
  EXPECT_LT(gain(1.3, {1.25, 1.2, 1.1}), 1);
  EXPECT_GT(gain(2.4, {2.5, 1.1}), 1.8) << "both decline";
  EXPECT_LT(gain(1.1, {2.5}), 1) << "only the other does";
}

}  // namespace
}  // namespace lc::protocol
