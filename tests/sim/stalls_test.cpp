#include "sim/host/stalls.hpp"

#include <gtest/gtest.h>

#include "sim/scenarios.hpp"

namespace lc::sim {
namespace {

using namespace std::chrono_literals;

TEST(Stalls, ComeAtTheirRateAndLastTheirLength) {
  const std::array rates{StallRate{30ms, 0.5}};
  const Stalls stalls(rates, 7);
  int count = 0;
  for (Time time{0}; time < 2000s; time = stalls.next_slot(time)) {
    const Duration lost = stalls.resume(time) - time;
    ASSERT_EQ(lost % 30ms, 0ms);
    count += lost / 30ms;
    time += lost;
  }
  EXPECT_NEAR(count, 1000, 100);
  EXPECT_NEAR((stalls.finish(0s, 2000s) - 2000s) / 30ms, count, 30);
}

Scenario many_small_steps(uint32_t nodes) {
  Scenario scenario = small_job("calm", nodes, 1);
  scenario.workload.halo_bytes = scenario.workload.vector_bytes = 0;
  scenario.workload.steps = 2000;
  return scenario;
}

// A step ends only when no machine is stalled, so their losses add up.
TEST(Stalls, OfEveryMachineDelayAnAgreedStep) {
  for (const bool time_shared : {false, true}) {
    Scenario scenario = many_small_steps(16);
    if (time_shared) scenario.machine.host.stack.emplace();
    const double quiet_us = figure(scenario, "mean_step_us");
    scenario.machine.host.stalls = {{5ms, 1}};
    EXPECT_NEAR(figure(scenario, "mean_step_us") / quiet_us - 1, 16 * 0.005, 0.04);
    EXPECT_EQ(figure(scenario, "wrong"), 0);
  }
}

TEST(Stalls, OfAPathDelayOnlyTheStepsThatMeetThem) {
  Scenario scenario = many_small_steps(2);
  const workload::Summary quiet = summary_of(scenario);
  scenario.machine.fabric.path_stalls = {{50ms, 4}};
  const workload::Summary stalled = summary_of(scenario);
  EXPECT_EQ(stalled["p50_step_us"], quiet["p50_step_us"]);
  EXPECT_GT(stalled["max_step_us"], 49e3);
  scenario.noise_seed = 1;
  EXPECT_NE(summary_of(scenario)["mean_step_us"], stalled["mean_step_us"]);
}

TEST(LinkSlowdowns, HoldUpEveryStepOnceThereAreEnoughNodes) {
  Scenario scenario = small_job("calm", 32, 1);
  scenario.play.baseline = "grid";
  scenario.machine.fabric.link = {0.1};
  const double steady_us = figure(scenario, "exposed_us");
  scenario.machine.fabric.link_slowdowns = {1, 1, 1, 1, 1, 1, 1, 2};
  EXPECT_GT(figure(scenario, "exposed_us") / steady_us, 1.9);
}

}  // namespace
}  // namespace lc::sim
