#include "calibrate/stack_fit.hpp"

#include <gmock/gmock.h>

namespace lc::calibrate {
namespace {

using namespace std::chrono_literals;

constexpr double kSecond = 1e9;
constexpr double kRoundTripNs = 1e6;
constexpr double kBulkNs = 10 * 50e3 + 512 * kKiB;

// Three nodes that pay 50 us a packet and a nanosecond a byte. The last takes half as long again.
struct ThreeNodes {
  ThreeNodes() {
    for (const double slowdown : {1.0, 1.0, 1.5}) {
      costs.small.push_back({.exchanges = 100, .wall = kSecond, .others = 100 * 100e3 * slowdown});
      costs.bulk.push_back({.exchanges = 100, .wall = kSecond, .others = 100 * kBulkNs * slowdown});
    }
    costs.fan_out_bytes = kMiB;
    costs.fan_out_ns.assign(9, 4 * kMiB + kRoundTripNs);
    costs.paths = {{.quick_round = 2 * kMiB + kRoundTripNs}};
    steps.costs = costs.bulk;
  }
  StackFit fit(int cores = 1) const { return fit_stack(costs, steps, cores, kRoundTripNs); }

  StackCosts costs;
  StallRecord steps{.targets = 2, .frames = 4, .usual_round_ns = kSecond};
};

TEST(StackFit, TellsPacketsFromBytes) {
  const StackFit fit = ThreeNodes().fit();
  EXPECT_EQ(fit.stack.packet_cpu, 50us);
  EXPECT_DOUBLE_EQ(fit.stack.byte_cpu_ns, 1);
  EXPECT_THAT(fit.stack.slowdowns, testing::ElementsAre(1, 1, 1.5));
  EXPECT_DOUBLE_EQ(fit.paths.at(0).bytes_per_ns, 1);
}

TEST(StackFit, TheLinkIsWhatOneNodeSendsToMany) {
  ThreeNodes nodes;
  nodes.costs.fan_out_ns.push_back(12 * kMiB + kRoundTripNs);
  const StackFit fit = nodes.fit();
  EXPECT_DOUBLE_EQ(fit.link.bytes_per_ns, 0.25);
  EXPECT_EQ(std::ranges::count(fit.link_slowdowns, 1), 22);
  EXPECT_DOUBLE_EQ(fit.link_slowdowns.back(), 3);
}

TEST(StackFit, AStackThatIsQuickerThanItsCoreTimeUsesSeveralCores) {
  ThreeNodes nodes;
  EXPECT_EQ(nodes.fit(2).stack.cores, 1);
  nodes.steps.usual_round_ns = 4 * kBulkNs + kRoundTripNs;
  EXPECT_DOUBLE_EQ(nodes.fit(2).stack.cores, 1.5);
  EXPECT_EQ(nodes.fit(1).stack.cores, 1);
}

TEST(StackFit, FindsAQuotaOnlyWhereSteadyFreezesComeWithStolenTime) {
  ThreeNodes nodes;
  for (CpuCost& cost : nodes.costs.bulk)
    cost = {.exchanges = 100, .wall = kSecond, .thread = 1e8, .others = 5e8};
  // This one has a noisy neighbour.
  nodes.costs.bulk[1] = {.exchanges = 40, .wall = kSecond, .others = 2e8, .stolen = 6e8};
  for (int beat = 0; beat < 10; ++beat) {
    nodes.costs.bulk_freezes.push_back({0, 0, beat * 1e8 - beat * 1e6, 2e7 + beat * 1e6});
    nodes.costs.bulk_freezes.push_back({0, 0, beat * 1e8 + 3e7 + beat * 5e6, 1e6});  // Noise.
  }
  EXPECT_EQ(nodes.fit().stack.quota_period, 0ms);
  nodes.costs.bulk[0].stolen = 3e8;
  EXPECT_EQ(nodes.fit().stack.quota_period, 100ms);
  EXPECT_THAT(nodes.fit().stack.hypervisor_shares,
              testing::Pointwise(testing::DoubleEq(), {0.8, 0.8, 0.8 / 1.5}));
  for (Delay& freeze : nodes.costs.bulk_freezes) freeze.start_ns *= freeze.start_ns / kSecond;
  EXPECT_EQ(nodes.fit().stack.quota_period, 0ms);
}

}  // namespace
}  // namespace lc::calibrate
