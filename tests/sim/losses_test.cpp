// Queues that drop: the model of them, and what pacing does behind them.

#include <gtest/gtest.h>

#include "scenarios.hpp"

namespace lc::sim {
namespace {

using namespace std::chrono_literals;

constexpr double kVectorUs = 4.0 * kMiB * 8 / 400;

Scenario capped(const std::string& name, const std::string& pacing) {
  Scenario scenario{.workload = workload::generate({.name = name,
                                                    .ranks = 64,
                                                    .ranks_per_node = 2,
                                                    .steps = 12,
                                                    .compute = 5ms,
                                                    .vector_bytes = 4 * kMiB},
                                                   {.late = 240ms}),
                    .machine = read_machine(MACHINES "/capped-400m.toml")};
  scenario.play.pacing = pacing;
  scenario.warmup_steps = 20;
  return scenario;
}

TEST(Losses, AnUnpacedNodeOverflowsItsOwnHiddenQueue) {
  Scenario scenario = capped("calm", "off");
  scenario.choices.tuning.piece_bytes = 128 * kKiB;
  scenario.choices.tuning.piece_forced = true;
  const workload::Summary summary = summary_of(scenario);
  EXPECT_GT(summary["exposed_us"], 3 * kVectorUs);
  EXPECT_GT(summary["node_losses"], 10);
  EXPECT_EQ(summary["wrong"], 0);
}

TEST(Losses, APacedOneLosesNothingAndKeepsItsLinkBusy) {
  const workload::Summary summary = summary_of(capped("calm", "auto"));
  EXPECT_EQ(summary["node_losses"], 0);
  EXPECT_LT(summary["exposed_us"], 2.3 * kVectorUs);
}

TEST(Losses, AfterALateArrivalLittleMoreThanOneVectorIsLeft) {
  EXPECT_LT(figure(capped("one-late", "auto"), "exposed_us"), 1.5 * kVectorUs);
}

TEST(Losses, AShallowPortLosesWhatComesTogetherAndTheSumIsStillRight) {
  Scenario scenario = capped("calm", "off");
  scenario.machine.fabric.hidden_buffer_bytes = 0;
  EXPECT_EQ(figure(scenario, "node_losses"), 0);
  scenario.machine.fabric.port_buffer_bytes = 64 * kKiB;
  const workload::Summary summary = summary_of(scenario);
  EXPECT_GT(summary["node_losses"], 0);
  EXPECT_EQ(summary["wrong"], 0);
}

TEST(Pacing, CostsNextToNothingOnACalmRackFromTheFirstSteps) {
  Scenario scenario = small_job("calm", 128, 2);
  scenario.machine = read_machine(MACHINES "/tcp-10g.toml");
  scenario.workload.vector_bytes = 4 * kMiB;
  scenario.warmup_steps = 4;
  scenario.choices.tuning.piece_bytes = 32 * kKiB;
  scenario.choices.tuning.piece_forced = true;
  const double paced_us = figure(scenario, "exposed_us");
  scenario.play.pacing = "off";
  EXPECT_LT(paced_us, 1.02 * figure(scenario, "exposed_us"));
}

}  // namespace
}  // namespace lc::sim
