// Slow nodes, from the first sign to the end of the last lease.

#include <gmock/gmock.h>

#include "sim/scenarios.hpp"

namespace lc::sim {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Pair;

// 32 nodes in rows of eight, with 16 rounds of pieces. Our own code costs nothing and takes one
// core, so that the links are the limit whatever it was last measured to cost.
class Relief : public testing::Test {
 protected:
  Relief() {
    scenario_.workload.vector_bytes = 4 * kMiB;
    scenario_.workload.steps = 12;
    scenario_.warmup_steps = 1;
    scenario_.recorded_step = 11;
    scenario_.choices.tuning.piece_bytes = 32 * kKiB;
    scenario_.choices.tuning.row_nodes = 8;
    scenario_.choices.tuning.engines = 1;
    scenario_.choices.tuning.piece_forced = scenario_.choices.tuning.row_forced = true;
  }

  void slow_down(NodeId node, double share, Duration lasting = 1s) {
    scenario_.workload.bursts.push_back({0s, lasting, node, share});
  }
  Outcome run() const {
    Outcome outcome = simulate(scenario_);
    EXPECT_EQ(outcome.wrong, 0);
    return outcome;
  }
  Outcome run_without_relief() {
    scenario_.choices.tuning.disabled = protocol::parse_mechanisms("slow-relief");
    return run();
  }

  static Duration exposed(const StepOutcome& step) { return step.end - step.last_arrival; }
  static std::vector<std::pair<NodeId, std::string>> slow_nodes(const Outcome& outcome) {
    std::vector<std::pair<NodeId, std::string>> nodes;
    for (const record::RelievedRow& row : outcome.record->relieved) {
      if (row.reason != "late") nodes.emplace_back(row.node, row.reason);
    }
    return nodes;
  }
  // In the last step, as a multiple of the vector.
  double vectors(const Outcome& outcome, NodeId record::MessageRow::*end, NodeId node) const {
    double bytes = 0;
    for (const record::MessageRow& row : outcome.record->messages)
      bytes += row.call == "vector" && row.*end == node ? row.bytes : 0;
    return bytes / scenario_.workload.vector_bytes;
  }

  Scenario scenario_ = small_job("calm", 256);
};

TEST_F(Relief, ASlowLinkCarriesOneVectorEachWay) {
  slow_down(13, 0.6);
  const Outcome relieved = run();
  EXPECT_THAT(slow_nodes(relieved), ElementsAre(Pair(13, "slow link")));
  EXPECT_NEAR(vectors(relieved, &record::MessageRow::from, 13), 1.05, 0.1);
  EXPECT_NEAR(vectors(relieved, &record::MessageRow::to, 13), 1, 0.02);
  EXPECT_LT(exposed(relieved.steps.back()), 0.8 * exposed(run_without_relief().steps.back()));
}

// One stripe measures, and both must keep to the lease.
TEST_F(Relief, SoDoesOneWithStripes) {
  scenario_.choices.tuning.engines = 3;
  slow_down(13, 0.6);
  const Outcome outcome = run();
  EXPECT_THAT(slow_nodes(outcome), ElementsAre(Pair(13, "slow link")));
  EXPECT_NEAR(vectors(outcome, &record::MessageRow::to, 13), 1, 0.02);
}

// A substitute in another row has not heard of these, so a few of its pieces are passed on.
TEST_F(Relief, SoDoSeveralAtOnce) {
  for (const NodeId node : {0, 9, 10, 11, 31}) slow_down(node, 0.6);
  const Outcome outcome = run();
  for (const NodeId node : {0, 9, 10, 11, 31})
    EXPECT_NEAR(vectors(outcome, &record::MessageRow::to, node), 1, 0.1) << node;
}

TEST_F(Relief, ANodeHasItsShareBackOnceItHasRecovered) {
  slow_down(13, 0.6, 6ms);
  const Outcome outcome = run();
  EXPECT_THAT(slow_nodes(outcome), ElementsAre(Pair(13, "slow link")));
  EXPECT_GT(vectors(outcome, &record::MessageRow::to, 13), 1.7);
}

// The last node has a rank more than it has cores.
TEST_F(Relief, SlowCoresCountToo) {
  scenario_.machine.host.cores = scenario_.workload.ranks_per_node = 2;
  scenario_.workload.ranks = 65;
  scenario_.workload.node_ranks.assign(31, 2);
  scenario_.workload.node_ranks.push_back(3);
  EXPECT_THAT(slow_nodes(run()), ElementsAre(Pair(31, "slow cores")));
}

TEST_F(Relief, NobodyDeclinesIfAllAreEquallySlow) {
  for (NodeId node = 0; node < 32; ++node) slow_down(node, 0.6);
  EXPECT_THAT(slow_nodes(run()), testing::IsEmpty());
}

TEST_F(Relief, NorIfOneWholeRowIs) {
  for (NodeId node = 8; node < 16; ++node) slow_down(node, 0.5);
  EXPECT_THAT(slow_nodes(run()), testing::IsEmpty());
}

// Each of the three tries in turn, and loads the other two.
TEST_F(Relief, ALeaseThatDoesHarmIsNotRenewed) {
  scenario_.choices.tuning.row_nodes = 4;
  scenario_.workload.steps = 32;
  for (const NodeId node : {8, 9, 10}) slow_down(node, 0.6);
  const auto at_the_end = [](const Outcome& outcome) {
    return exposed(std::ranges::min(std::span(outcome.steps).last(6), {}, exposed));
  };
  const Duration with_relief = at_the_end(run());
  EXPECT_LT(with_relief, 1.05 * at_the_end(run_without_relief()));
}

// Another node holds up every operation of the first lease, which therefore seems to do harm.
TEST_F(Relief, ALeaseThatFailedByChanceIsSoonTriedAgain) {
  scenario_.workload.steps = 20;
  scenario_.recorded_step = 19;
  slow_down(13, 0.6);
  const std::vector<StepOutcome> steps = run().steps;
  for (size_t step = 1; step < 4; ++step) {
    scenario_.workload.bursts.resize(1);
    scenario_.workload.bursts.push_back({steps[step - 1].end, 15ms, 20, 0.92});
    EXPECT_NEAR(vectors(run(), &record::MessageRow::to, 13), 1, 0.1) << step;
  }
}

TEST_F(Relief, LatenessIsNotSlowness) {
  for (const char* name : {"same-late", "node-late", "diffuse"}) {
    scenario_.workload = workload::generate({.name = name, .ranks = 256, .steps = 12});
    EXPECT_THAT(slow_nodes(run()), testing::IsEmpty()) << name;
  }
}

}  // namespace
}  // namespace lc::sim
