#include "protocol/schedule/slowness.hpp"

#include <gtest/gtest.h>

#include <array>
#include <cmath>

#include "protocol/schedule/break_even.hpp"

namespace lc::protocol {
namespace {

bool add(SlownessTest& test, double slowdown) { return test.add(slowdown / 1.15, slowdown); }

SlownessTest after(std::initializer_list<double> slowdowns) {
  SlownessTest test;
  for (int i = 0; i < 20; ++i) {
    for (const double slowdown : slowdowns) EXPECT_FALSE(add(test, slowdown));
  }
  return test;
}

uint32_t samples_until_slow(SlownessTest test, double slowdown) {
  uint32_t samples = 1;
  while (!add(test, slowdown) && samples < 100) ++samples;
  return samples;
}

TEST(Slowness, IsFoundAtOnceIfGrossAndSoonIfMild) {
  EXPECT_EQ(samples_until_slow(after({1}), 1.8), 1);
  EXPECT_EQ(samples_until_slow(after({1}), 1.4), 3);
}

TEST(Slowness, ABurstNowAndThenIsForgotten) { after({1, 1, 1.5, 1}); }

TEST(Slowness, InNoiseOnlyAGrossOneCounts) {
  EXPECT_LE(samples_until_slow(after({1.5, 1.2}), 2.5), 3);
}

// A lease would begin after the spell that had caused it, and end in a substitute's.
TEST(Slowness, ARateThatJumpsEveryFewOperationsIsNoise) {
  SlownessTest test;
  uint32_t alarms = 0;
  for (int spell = 0; spell < 20; ++spell) {
    for (int i = 0; i < 7; ++i) alarms += add(test, spell % 2 == 0 ? 0.85 : 1.35) && spell > 3;
  }
  EXPECT_EQ(alarms, 0);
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
