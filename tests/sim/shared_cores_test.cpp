#include "sim/host/shared_cores.hpp"

#include <gtest/gtest.h>

#include "sim/scenarios.hpp"

namespace lc::sim {
namespace {

using namespace std::chrono_literals;
using Thread = SharedCores::Thread;

// Returns when the work ends, in milliseconds, and moves `now` there.
double finish(SharedCores& cores, Time& now, const SharedCores::Claim& claim) {
  for (Time look = cores.next_look(now, claim); look > now; look = cores.next_look(now, claim))
    now = look;
  cores.leave(now, claim.thread);
  return now.count() / 1e6;
}

TEST(SharedCores, ThreadsGetEqualSharesOfWhatTheStackLeaves) {
  SharedCores cores({.cores = 2, .stack = StackFigures{}}, 0, 0, {{}, 0});
  Time now{0};
  const auto packet = cores.enter(now, Thread::kStack, 4ms);
  const auto brief = cores.enter(now, Thread::kOrdinary, 1ms);
  const auto lengthy = cores.enter(now, Thread::kOrdinary, 10ms);
  EXPECT_NEAR(finish(cores, now, brief), 2, 1e-3);
  EXPECT_NEAR(finish(cores, now, packet), 4, 1e-3);
  EXPECT_NEAR(finish(cores, now, lengthy), 11, 1e-3);  // A thread never has more than one core.
}

TEST(SharedCores, SpinningUsesUpTheQuota) {
  const auto time_for_packets = [](bool spins) {
    const StackFigures stack{.quota_period = 1ms, .hypervisor_shares = {0.5}};
    SharedCores cores({.cores = 2, .stack = stack}, 0, 0, {{}, 0});
    Time now{0};
    if (spins) cores.spin_until(now, 1s);
    return finish(cores, now, cores.enter(now, Thread::kStack, 100ms));
  };
  EXPECT_NEAR(time_for_packets(false), 100, 0.01);
  EXPECT_NEAR(time_for_packets(true), 100 * 2.5 / 2, 1);
}

TEST(Quota, FreezesUntilTheNextPeriod) {
  Quota quota(100ms, 100ms, 0ms);
  EXPECT_EQ(quota.charge(0ms, 40ms, 2), 40ms);
  EXPECT_EQ(quota.charge(40ms, 55ms, 2), 50ms);
  EXPECT_EQ(quota.resume(50ms), 100ms);
  // What an idle period leaves is not saved up.
  EXPECT_EQ(quota.charge(400ms, 460ms, 2), 450ms);
}

// Eight ranks on two cores, with next to nothing to exchange.
Scenario crowded_node(const std::string& name) {
  Scenario scenario = small_job(name, 8);
  scenario.workload.halo_bytes = scenario.workload.vector_bytes = 0;
  scenario.machine.host.cores = 2;
  return scenario;
}

TEST(SharedCores, RanksShareTheWorkOfTheComputeTime) {
  Scenario scenario = crowded_node("calm");
  scenario.play.chosen_compute = workload::Compute::kWork;
  EXPECT_NEAR(figure(scenario, "exposed_us"), 0, 10);
}

TEST(SharedCores, EveryWakeUpCostsCoreTime) {
  Scenario scenario = crowded_node("one-late");
  scenario.play.chosen_compute = workload::Compute::kWork;
  const double free_us = figure(scenario, "exposed_us");
  scenario.machine.host.wake_cpu = 100us;
  // Seven sleepers on two cores. The rank that is late next time need not wait for them all.
  const double added_us = figure(scenario, "exposed_us") - free_us;
  EXPECT_GT(added_us, 100);
  EXPECT_LT(added_us, 7 * 100 / 2 + 50);
}

}  // namespace
}  // namespace lc::sim
