// Nodes whose cores carry their packets, against sums that can be done by hand.

#include "sim/network/stack.hpp"

#include <gtest/gtest.h>

#include "sim/scenarios.hpp"

namespace lc::sim {
namespace {

using namespace std::chrono_literals;

constexpr double kVectorUs = kMiB / 1e3;  // At a nanosecond a byte.

// Nothing but the stack takes any time to speak of.
Scenario on_stacks(const std::string& name, uint32_t nodes) {
  Scenario scenario = small_job(name, nodes, 1);
  scenario.workload.halo_bytes = 0;
  scenario.play.baseline = "grid";
  scenario.play.pacing = "off";
  scenario.machine.fabric.packet_bytes = 64 * kKiB;
  scenario.machine.host.cores = 1;
  scenario.machine.host.core_copy = scenario.machine.host.memory = {1e6};
  scenario.machine.host.stack = StackFigures{.byte_cpu_ns = 1};
  return scenario;
}

// In times that a core takes for a vector.
double exposed(const Scenario& scenario) { return figure(scenario, "exposed_us") / kVectorUs; }

TEST(Stack, SendingAndReceivingShareTheCore) {
  EXPECT_NEAR(exposed(on_stacks("calm", 8)), 4 * 7.0 / 8, 0.15);
}

TEST(Stack, CanUseMoreThanOneCore) {
  Scenario scenario = on_stacks("calm", 8);
  scenario.machine.host.cores = 2;
  const double on_one = exposed(scenario);
  scenario.machine.host.stack->cores = 1.5;
  EXPECT_NEAR(on_one / exposed(scenario), 1.5, 0.05);
}

TEST(Stack, RunsBesideTheEngineOnASecondCore) {
  Scenario scenario = on_stacks("calm", 8);
  scenario.machine.host.byte_cpu_ns = 0.5;
  EXPECT_GT(exposed(scenario), 1.5 * 4 * 7 / 8);
  scenario.machine.host.cores = 2;
  EXPECT_NEAR(exposed(scenario), 4 * 7.0 / 8, 0.3);
}

// Node 0 sends two packets to each of three peers at once.
struct Burst : Fabric::Listener {
  void on_sent(NodeId /*node*/, uint32_t /*receipt*/) override {}
  void on_delivered(const Transfer& packet) override { receivers.push_back(packet.to); }
  void send(uint32_t /*unused*/) {
    for (const NodeId to : {1, 2, 3}) stack.send({.to = to, .bytes = 128 * kKiB, .bulk = true});
  }

  Scenario scenario = on_stacks("calm", 4);
  World world{scenario, *this};
  Cores cores{world, 0, 1};
  Stack stack{world, 0, cores, nullptr};
  std::vector<NodeId> receivers;
};

TEST(Stack, ConnectionsTakeTurnsPacketByPacket) {
  Burst burst;
  burst.world.events.schedule<&Burst::send>(0, &burst, 0, Leg{1ms, Stage::kCompute, 0});
  while (burst.world.events.run_window()) continue;
  // The first packet was under way before the others came.
  EXPECT_EQ(burst.receivers, (std::vector<NodeId>{1, 1, 2, 3, 2, 3}));
}

TEST(Stack, TheSlowestNodeSetsThePace) {
  Scenario scenario = on_stacks("calm", 8);
  scenario.machine.host.stack->slowdowns = {1, 1, 1, 2, 1, 1, 1, 1};
  scenario.workload.steps =
      1;  // In later ones it comes late, and has received some pieces already.
  EXPECT_NEAR(exposed(scenario), 2 * 4 * 7.0 / 8, 0.3);
}

TEST(Stack, SmallMessagesOfOneBatchShareAPacket) {
  Scenario scenario = on_stacks("calm", 2);
  scenario.choices.tuning.piece_bytes = 4 * kKiB;
  scenario.machine.host.stack = StackFigures{.packet_cpu = 1ms};
  const workload::Summary summary = summary_of(scenario);
  const double packets = summary["node_message_cpu_us"].get<double>() / 2e3;
  // The half that are contributions leave together. Results leave one by one, as they are summed.
  EXPECT_GT(packets, kMiB / (64 * kKiB));
  EXPECT_LT(packets, 0.6 * summary["node_messages"].get<double>());
}

TEST(Stack, AQuotaAlsoPaysForTheHypervisor) {
  Scenario scenario = on_stacks("calm", 2);
  scenario.workload.compute = {};
  scenario.workload.steps = 40;
  const double unlimited = exposed(scenario);
  scenario.machine.host.stack->quota_period = 1ms;
  EXPECT_NEAR(exposed(scenario), unlimited, 0.01);
  scenario.machine.host.stack->hypervisor_shares = {1};
  EXPECT_NEAR(exposed(scenario) / unlimited, 2, 0.2);
}

TEST(Stack, ASlowPathLimitsOnePeerButNotMany) {
  const auto with_slow_paths = [](uint32_t nodes) {
    Scenario scenario = on_stacks("calm", nodes);
    scenario.machine.fabric.paths = {{0.2}};
    return exposed(scenario);
  };
  EXPECT_NEAR(with_slow_paths(2), 5, 0.3);
  EXPECT_NEAR(with_slow_paths(8), 4 * 7.0 / 8, 0.2);
}

TEST(Stack, PiecesArePackedOnceTheLinkIsKnownToBeSlow) {
  const auto link_us = [](workload::DataKind data) {
    Scenario scenario = on_stacks("calm", 8);
    scenario.workload.data = data;
    scenario.warmup_steps = 8;
    scenario.machine.host.stack->byte_cpu_ns = 4;
    return figure(scenario, "node_link_us");
  };
  EXPECT_NEAR(link_us(workload::DataKind::kForces) / link_us(workload::DataKind::kWide), 0.88,
              0.01);
}

TEST(Placement, TheLastNodesTakeTheRanksThatAreLeftOver) {
  Scenario scenario = small_job("one-late", 11, 2);
  EXPECT_EQ(scenario.node_of(10), 5);
  scenario.workload.node_ranks = {2, 3, 3, 3};
  EXPECT_EQ(scenario.nodes(), 4);
  EXPECT_EQ(scenario.node_of(1), 0);
  EXPECT_EQ(scenario.node_of(4), 1);
  EXPECT_EQ(scenario.node_of(10), 3);
  EXPECT_EQ(simulate(scenario).wrong, 0);
}

}  // namespace
}  // namespace lc::sim
