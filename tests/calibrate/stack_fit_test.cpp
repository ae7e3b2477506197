#include "calibrate/stack_fit.hpp"

#include <gmock/gmock.h>

namespace lc::calibrate {
namespace {

using namespace std::chrono_literals;

constexpr double kSecond = 1e9;

// Nodes that pay 50 us a packet and a nanosecond a byte. The last takes half as long again.
StackCosts costs_of_three_nodes() {
  constexpr double kBulkNs = 10 * 50e3 + 512 * kKiB;
  StackCosts cpu_costs;
  for (const double slowdown : {1.0, 1.0, 1.5}) {
    cpu_costs.small.push_back(
        {.exchanges = 100, .wall = kSecond, .others = 100 * 100e3 * slowdown});
    cpu_costs.bulk.push_back(
        {.exchanges = 100, .wall = kSecond, .others = 100 * kBulkNs * slowdown});
    cpu_costs.fan_in.push_back({.exchanges = 100, .wall = kSecond});
  }
  cpu_costs.paths = {{.quick_round = 2 * kMiB + 1e6}};
  return cpu_costs;
}

TEST(StackFit, TellsPacketsFromBytes) {
  const StackFit fit = fit_stack(costs_of_three_nodes(), 1, 1e6);
  EXPECT_EQ(fit.stack.packet_cpu, 50us);
  EXPECT_DOUBLE_EQ(fit.stack.byte_cpu_ns, 1);
  EXPECT_THAT(fit.stack.slowdowns, testing::ElementsAre(1, 1, 1.5));
  EXPECT_DOUBLE_EQ(fit.paths.at(0).bytes_per_ns, 1);
}

TEST(StackFit, CountsThePathsThatStalled) {
  StackCosts cpu_costs = costs_of_three_nodes();
  cpu_costs.paths = {{.quick_round = 90e6, .slowest_round = 130e6},
                     {.quick_round = 10e6, .slowest_round = 130e6}};
  EXPECT_EQ(fit_stack(cpu_costs, 1, 1e6).stalled_paths, 1);
}

TEST(StackFit, FindsAQuotaOnlyWhereStallsComeWithStolenTime) {
  StackCosts cpu_costs = costs_of_three_nodes();
  cpu_costs.fan_in[0] = {
      .exchanges = 100, .wall = kSecond, .thread = 1e8, .others = 5e8, .stall_gap = 1e8};
  EXPECT_EQ(fit_stack(cpu_costs, 1, 1e6).stack.quota_period, 0ms);
  cpu_costs.fan_in[0].stolen = 3e8;
  const StackFit fit = fit_stack(cpu_costs, 1, 1e6);
  EXPECT_EQ(fit.stack.quota_period, 100ms);
  EXPECT_DOUBLE_EQ(fit.stack.hypervisor_share, 0.8);
}

}  // namespace
}  // namespace lc::calibrate
