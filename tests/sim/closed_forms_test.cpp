// The fixed schedules on idle links, unpaced, against the textbook. A hop costs a latency and a
// message at each end, and w is one vector's time on a link.

#include <gtest/gtest.h>

#include <cmath>

#include "sim/scenarios.hpp"

namespace lc::sim {
namespace {

constexpr double kTolerance = 0.02;
constexpr double kHopUs = 1.5 + 2 * 0.25;

double wire_us(double bytes) { return bytes * (4096 + 64) / 4096 * 8 / 200e3; }

class ClosedForm : public testing::TestWithParam<uint32_t> {
 protected:
  // One rank a node, one switch, and sums that take no time.
  static double step_us(const char* baseline, uint64_t vector_bytes, uint32_t piece_bytes) {
    Scenario scenario = small_job("calm", GetParam(), 1);
    scenario.workload.steps = 1;
    scenario.workload.halo_bytes = 0;
    scenario.workload.vector_bytes = vector_bytes;
    scenario.machine.fabric.nodes_per_leaf = GetParam();
    scenario.machine.host.core_copy = scenario.machine.host.memory = {1e6};
    scenario.machine.host.shared_memory_latency = {};
    // For one element, the kernels' fixed cost is a share of the hop that the textbook leaves out.
    if (vector_bytes == 0) scenario.machine.fabric.same_leaf_latency *= kSmallLatencyFactor;
    scenario.play.baseline = baseline;
    scenario.play.pacing = "off";
    scenario.choices.tuning = {.piece_bytes = piece_bytes, .row_nodes = 128};
    return figure(scenario, "exposed_us");
  }

  static constexpr int kSmallLatencyFactor = 2;
  static constexpr double kSmallHopUs = kHopUs + (kSmallLatencyFactor - 1) * 1.5;
  const double n = GetParam();
  const double rounds = std::log2(n);
};

// Doubling sends a rank's own buffer, so it ends only with the last acknowledgement, which comes a
// latency after the payload and while that is being read.
TEST_P(ClosedForm, DoublingOfOneValueTakesLogNHops) {
  const double expected = rounds * kSmallHopUs + kSmallLatencyFactor * 1.5 - 0.25;
  EXPECT_NEAR(step_us("doubling", 0, kMiB) / expected, 1, kTolerance);
}

TEST_P(ClosedForm, BinomialOfOneValueTakesTwiceThat) {
  EXPECT_NEAR(step_us("binomial", 0, kMiB) / (2 * rounds * kSmallHopUs), 1, kTolerance);
}

TEST_P(ClosedForm, DoublingOfAWholeVectorSendsItLogNTimes) {
  constexpr uint64_t kBytes = 512 * kKiB;
  const double expected = rounds * (wire_us(kBytes) + kHopUs) + 1.5 - 0.25;
  EXPECT_NEAR(step_us("doubling", kBytes, 4 * kMiB) / expected, 1, kTolerance);
}

TEST_P(ClosedForm, BinomialOfAWholeVectorGoesUpAndDown) {
  constexpr uint64_t kBytes = 512 * kKiB;
  const double expected = 2 * rounds * (wire_us(kBytes) + kHopUs);
  EXPECT_NEAR(step_us("binomial", kBytes, 4 * kMiB) / expected, 1, kTolerance);
}

TEST_P(ClosedForm, HalvingSendsJustUnderTwoVectors) {
  const double expected = 2 * (n - 1) / n * wire_us(64 * kMiB);
  EXPECT_NEAR(step_us("halving", 64 * kMiB, 32 * kKiB) / expected, 1, kTolerance);
}

TEST_P(ClosedForm, GridSendsJustUnderTwoVectors) {
  const double expected = 2 * (n - 1) / n * wire_us(4 * kMiB) + kHopUs;
  EXPECT_NEAR(step_us("grid", 4 * kMiB, 32 * kKiB) / expected, 1, kTolerance);
}

TEST(ClosedForms, ARankThatIsLateAddsItsLatenessToABlockingBinomialTree) {
  Scenario scenario = small_job("calm", 512);
  scenario.workload.steps = 1;
  scenario.workload.halo_bytes = 0;
  scenario.play = {.baseline = "binomial", .order = workload::Order::kBlocking, .pacing = "off"};
  const double calm_us = figure(scenario, "mean_step_us");
  scenario.workload.late = {{.step = 0, .rank = 511, .late = std::chrono::microseconds(400)}};
  EXPECT_NEAR((figure(scenario, "mean_step_us") - calm_us) / 400, 1, kTolerance);
}

INSTANTIATE_TEST_SUITE_P(Nodes, ClosedForm, testing::Values(2, 4, 16, 64),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace lc::sim
