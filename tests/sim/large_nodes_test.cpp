#include <gtest/gtest.h>

#include "sim/host/contention.hpp"
#include "sim/scenarios.hpp"

namespace lc::sim {
namespace {

using namespace std::chrono_literals;

Scenario nodes_of(uint32_t ranks, uint32_t nodes) {
  Scenario scenario = small_job("calm", nodes * ranks, ranks);
  scenario.machine.host.cores = ranks;
  scenario.warmup_steps = 1;
  return scenario;
}

TEST(Contention, ServesOneCoreAtATime) {
  Contention contention({.cores = 64, .contended_update = 100ns}, 64);
  EXPECT_EQ(contention.wait_for(Contention::Word::kTakes, 0, 1us, 5), 0ns);
  EXPECT_EQ(contention.wait_for(Contention::Word::kTakes, 0, 1100ns), 400ns);
  EXPECT_EQ(contention.wait_for(Contention::Word::kTakes, 1, 1100ns), 0ns);
}

TEST(Contention, IsChargedOnlyBeyondTheNodeThatWasMeasured) {
  const auto cost_us = [](Scenario scenario) {
    const double usual = figure(scenario, "mean_step_us");
    scenario.machine.host.contended_update = 5us;
    return figure(scenario, "mean_step_us") - usual;
  };
  EXPECT_EQ(cost_us(nodes_of(8, 4)), 0);
  EXPECT_GT(cost_us(nodes_of(64, 4)), 63 * 4);  // The tickets alone.
}

TEST(LargeNodes, FoldWithinDomainsIfLittleCanCross) {
  Scenario scenario = nodes_of(64, 2);
  scenario.machine.host.memory_domains = 2;
  scenario.machine.host.remote_memory = {20};
  const double divided = figure(scenario, "exposed_us");
  scenario.choices.tuning.disabled = protocol::parse_mechanisms("domain-folds");
  const double whole = figure(scenario, "exposed_us");
  const double half_the_inputs_us = 32.0 * scenario.workload.vector_bytes / 20e3;
  EXPECT_GT(whole - divided, 0.7 * half_the_inputs_us);
}

TEST(Watchdogs, DelayOnlyTheStepsInWhichARoundFalls) {
  Scenario scenario = nodes_of(8, 2);
  scenario.workload.compute = 30ms;
  scenario.engine_costs[protocol::Algorithm::kLatecomer].ranks.call = 1ns;
  EXPECT_GT(figure(scenario, "max_step_us") - figure(scenario, "p50_step_us"), 77);
}

TEST(LargeNodes, HaveShorterPieces) {
  const auto piece_bytes_for = [](uint32_t ranks) {
    Scenario scenario = nodes_of(ranks, 2);
    scenario.choices.tuning.piece_bytes = 64 * kKiB;
    return figure(scenario, "plan_piece_bytes");
  };
  EXPECT_EQ(piece_bytes_for(64), 64 * kKiB);
  EXPECT_LE(piece_bytes_for(128), 44 * kKiB);
}

// Each rank has two blocks or more for other nodes, and four fit a message.
TEST(LargeNodes, HaveBundlesForAllTheirBlocks) {
  Scenario scenario = nodes_of(128, 16);
  scenario.workload.vector_bytes = 0;
  EXPECT_LT(figure(scenario, "node_messages"), 100);
}

}  // namespace
}  // namespace lc::sim
