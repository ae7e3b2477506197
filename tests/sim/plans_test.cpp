// The plan that the library chooses by itself, from what it sees during a run.

#include <gtest/gtest.h>

#include "sim/scenarios.hpp"

namespace lc::sim {
namespace {

using namespace std::chrono_literals;

// Eight nodes of two ranks on 10 Gb/s TCP, where a step takes about 9 ms.
class OwnPlan : public testing::Test {
 protected:
  OwnPlan() {
    scenario_.workload =
        workload::generate({.name = "calm", .ranks = 16, .ranks_per_node = 2, .steps = 64});
    scenario_.machine = read_machine(MACHINES "/tcp-10g.toml");
    scenario_.warmup_steps = 0;
  }

  Outcome run(uint32_t steps) const {
    Scenario scenario = scenario_;
    scenario.workload.steps = steps;
    Outcome outcome = simulate(scenario);
    EXPECT_EQ(outcome.wrong, 0);
    return outcome;
  }
  static uint64_t piece_bytes(const Outcome& outcome) {
    return outcome.plan.piece_elements * sizeof(double);
  }

  Scenario scenario_;
};

// Nobody is late at any time, and the links keep their rate: only other traffic comes and goes.
TEST_F(OwnPlan, FollowsTheQueues) {
  const Outcome before = run(20);
  const Time start = before.steps.back().end;
  for (NodeId node = 0; node < 8; ++node)
    scenario_.workload.bursts.push_back({start, 800ms, node, 0.8});
  const uint64_t congested = piece_bytes(run(38));
  EXPECT_LE(3 * congested, 2 * piece_bytes(before));
  EXPECT_GT(piece_bytes(run(64)), congested);
}

// A sum that fits no slot is offered first, in every step.
TEST(LongestPiecesOnACard, HaveSumsThatFitASlotEvenIfTheDataIsWide) {
  Scenario scenario = small_job("calm", 128);
  scenario.engine_costs = read_engine_costs(MACHINES "/costs/engine.toml");
  scenario.workload.vector_bytes = 4 * kMiB;
  scenario.choices.tuning.piece_bytes = 64 * kKiB;
  scenario.choices.tuning.piece_forced = true;
  const uint64_t usual = simulate(scenario).load.offers;
  scenario.workload.data = workload::DataKind::kWide;
  EXPECT_LT(simulate(scenario).load.offers, 1.5 * usual);
}

}  // namespace
}  // namespace lc::sim
