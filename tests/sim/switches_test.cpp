#include <gmock/gmock.h>

#include "sim/scenarios.hpp"

namespace lc::sim {
namespace {

using testing::ElementsAre;

Scenario shuffled(uint32_t ranks, uint32_t nodes_per_leaf) {
  Scenario scenario = small_job("calm", ranks, 4);
  scenario.machine.fabric.nodes_per_leaf = nodes_per_leaf;
  scenario.machine.fabric.oversubscription = 4;
  scenario.machine.fabric.shuffled = true;
  return scenario;
}

TEST(Switches, NodesAreNumberedByPodAndLeafFromRankZero) {
  const std::vector<Switches> switches{{9, 5}, {1, 2}, {9, 4}, {1, 2}, {9, 5}};
  const protocol::Layout layout(std::vector<uint32_t>{0, 1, 2, 3, 4, 1}, switches);
  std::vector<NodeId> nodes;
  for (Rank rank = 0; rank < 6; ++rank) nodes.push_back(layout.node_of(rank));
  EXPECT_THAT(nodes, ElementsAre(0, 3, 2, 4, 1, 3));
  EXPECT_THAT(layout.ranks_on(3), ElementsAre(1, 5));
}

TEST(Switches, AShuffledJobSumsAsQuicklyAsAnOrderedOne) {
  Scenario scenario = shuffled(512, 16);
  scenario.workload.halo_bytes = 0;
  scenario.machine.fabric.link = {3};
  scenario.warmup_steps = 10;
  const double told_us = figure(scenario, "mean_step_us");
  scenario.choices.ignores_switches = true;
  EXPECT_GT(figure(scenario, "mean_step_us"), 1.3 * told_us);
  scenario.machine.fabric.shuffled = false;
  EXPECT_LT(told_us, 1.05 * figure(scenario, "mean_step_us"));
}

TEST(Switches, ACutStillCountsNodesInTheOrderOfTheirRanks) {
  Scenario scenario = shuffled(64, 4);
  scenario.faults = {parse_fault("cut:1@1500", scenario.workload)};
  const workload::Summary summary = summary_of(scenario);
  EXPECT_THAT(summary["blamed"].get<std::vector<Rank>>(), ElementsAre(4, 5, 6, 7));
  EXPECT_EQ(summary["wrong"], 0);
}

}  // namespace
}  // namespace lc::sim
