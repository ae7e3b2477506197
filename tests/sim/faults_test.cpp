#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/scenarios.hpp"

namespace lc::sim {
namespace {

using testing::ElementsAre;
using workload::Summary;

constexpr double kPromisedUs = 2e6;

Summary with_fault(const std::string& fault, uint32_t ranks = 24) {
  Scenario scenario = small_job("karsvik", ranks, 4);
  scenario.faults = {parse_fault(fault, scenario.workload)};
  return summary_of(scenario);
}

std::vector<Rank> blamed(const Summary& summary) { return summary["blamed"]; }

TEST(Faults, AKilledRankIsNamedToEverySurvivorInTime) {
  for (const uint32_t ranks : {4, 24}) {
    const Summary summary = with_fault("kill:2@1500", ranks);
    EXPECT_EQ(summary["failed_ranks"], ranks - 1);
    EXPECT_THAT(blamed(summary), ElementsAre(2));
    EXPECT_LT(summary["last_error_us"], kPromisedUs);
    EXPECT_EQ(summary["wrong"], 0);
  }
}

TEST(Faults, ACutNodeAndTheOthersAllGetAnErrorInTime) {
  const Summary summary = with_fault("cut:1@1500");
  EXPECT_EQ(summary["failed_ranks"], 24);
  EXPECT_THAT(blamed(summary), ElementsAre(4, 5, 6, 7));
  EXPECT_LT(summary["last_error_us"], kPromisedUs);
}

TEST(Faults, AShortPauseOrCutCostsOnlyItsTime) {
  for (const char* fault : {"pause:4@1500+300000", "pause:5@1500+300000", "cut:1@1500+300000"}) {
    const Summary summary = with_fault(fault);
    EXPECT_EQ(summary["failed_ranks"], 0);
    EXPECT_EQ(summary["steps"], 3);
    EXPECT_EQ(summary["wrong"], 0);
    EXPECT_NEAR(summary["max_step_us"], 300'000, 2000);
  }
}

TEST(Faults, TheirTimesCountFromTheEndOfTheWarmUp) {
  Scenario scenario = small_job("calm", 16);
  scenario.warmup_steps = 4;
  scenario.faults = {parse_fault("kill:3@1200", scenario.workload)};
  const Summary summary = summary_of(scenario);
  EXPECT_EQ(summary["steps"], 1);
  EXPECT_EQ(summary["failed_ranks"], 15);
}

TEST(Faults, ARankThatResumesTooLateGetsTheErrorToo) {
  EXPECT_EQ(with_fault("pause:4@1500+5000000")["failed_ranks"], 24);
}

// From the first step's last arrival until well after its commit, in steps of less than two hops.
TEST(Faults, NoMomentGivesAWrongOrASplitResult) {
  const double end_us = workload::to_us(simulate(small_job("karsvik", 24, 4)).steps[0].end);
  for (double at_us = 1090; at_us < end_us + 5; at_us += at_us < end_us - 25 ? 20 : 1) {
    for (const char* form : {"kill:0@{}", "kill:13@{}", "cut:2@{}", "pause:8@{}+3000000"}) {
      const std::string fault = fmt::format(fmt::runtime(form), at_us);
      const Summary summary = with_fault(fault);
      EXPECT_EQ(summary["wrong"], 0) << fault;
      EXPECT_GE(summary["failed_ranks"], 23) << fault;
      EXPECT_LT(summary["last_error_us"], kPromisedUs) << fault;
    }
  }
}

// Ranks 4 and 5 run a node's main engine and that of a stripe.
TEST(Faults, NorDoesAnyWithStripes) {
  Scenario scenario = small_job("karsvik", 16, 4);
  scenario.choices.tuning.engines = 3;
  const Outcome healthy = simulate(scenario);
  ASSERT_GT(healthy.uses[static_cast<size_t>(protocol::Mechanism::kStripes)], 0);
  const double end_us = workload::to_us(healthy.steps[0].end);
  for (double at_us = 700; at_us < end_us + 5; at_us += at_us < end_us - 25 ? 40 : 3) {
    for (const auto& [form, failed] : {std::pair("kill:5@{}", 15),
                                       {"pause:4@{}+3000000", 16},
                                       {"pause:5@{}+3000000", 16},
                                       {"pause:5@{}+300000", 0}}) {
      const std::string fault = fmt::format(fmt::runtime(form), at_us);
      scenario.faults = {parse_fault(fault, scenario.workload)};
      const Summary summary = summary_of(scenario);
      EXPECT_EQ(summary["wrong"], 0) << fault;
      EXPECT_EQ(summary["failed_ranks"], failed) << fault;
    }
  }
}

}  // namespace
}  // namespace lc::sim
