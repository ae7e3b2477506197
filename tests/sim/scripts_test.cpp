#include <gmock/gmock.h>

#include <random>

#include "base/error.hpp"
#include "sim/scenarios.hpp"

namespace lc::sim {
namespace {

using namespace std::chrono_literals;
using workload::DataKind;

Scenario scripted(Scenario scenario, std::string_view which = "short,long,halo") {
  scenario.choices.tuning.scripted = protocol::Scripted::parse(which);
  scenario.engine_costs = read_engine_costs(MACHINES "/costs/engine.toml");
  scenario.row_costs = read_row_costs(MACHINES "/costs/scripts.toml");
  return scenario;
}

Scenario random_job(std::mt19937_64& random) {
  const auto names = workload::public_workload_names();
  const uint32_t ranks_per_node = any_of(random, {1U, 2U, 3U, 8U});
  Scenario scenario = small_job("calm", 1);
  scenario.workload = workload::generate(
      {.name = names[random() % names.size()],
       .ranks = static_cast<uint32_t>(ranks_per_node + 1 + random() % any_of(random, {4, 20, 120})),
       .ranks_per_node = ranks_per_node,
       .steps = 3,
       .compute = any_of(random, {0us, 700us}),
       .halo_bytes = any_of<uint64_t>(random, {0, 16 * kKiB}),
       .vector_bytes = any_of<uint64_t>(random, {0, 8, 264, 70'000, 300'000, 4 * kMiB + 8}),
       .data = any_of(random, {DataKind::kForces, DataKind::kSparse, DataKind::kOwned}),
       .seed = random()},
      // The longer lateness lets ranks fall asleep.
      {.late = any_of(random, {400us, 9000us}), .burst_gap = 1ms});
  scenario.play.buffers = static_cast<workload::Buffers>(random() % 4);
  scenario.play.order = static_cast<workload::Order>(random() % 2);
  scenario.choices.tuning = {128U << 10, any_of<uint16_t>(random, {3, 8, 32}),
                             any_of<uint16_t>(random, {2, 8}), any_of<uint16_t>(random, {2, 16})};
  scenario.train_packets = 16;
  auto& [fabric, host] = scenario.machine;
  fabric.nodes_per_leaf = any_of(random, {2U, 32U});
  fabric.jitter = host.jitter = host.wake = any_of(random, {0us, 30us});
  return scenario;
}

TEST(Scripts, AnyJobGetsTheSameBitsAsWithout) {
  for (uint64_t seed = 0; seed < 45; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Scenario job = random_job(random);
    const Outcome outcome =
        simulate(scripted(job, std::array{"short,long,halo", "short", "long"}[seed % 3]));
    ASSERT_EQ(outcome.wrong, 0);
    ASSERT_EQ(outcome.steps.size(), 3);
    ASSERT_EQ(outcome.digest, simulate(job).digest);
  }
}

// The engines' transport would add grants and acknowledgements.
TEST(Scripts, EachMessageIsOneWrite) {
  constexpr uint64_t kNodes = 8;
  Scenario scenario = scripted(small_job("calm", 8 * kNodes));
  scenario.workload.halo_bytes = 0;
  const Outcome outcome = simulate(scenario);
  const uint64_t pieces = kMiB / sizeof(double) / outcome.plan.piece_elements;
  const uint64_t of_agreement = 2 * protocol::Layout::kMostWitnesses * (kNodes - 1);
  EXPECT_EQ(outcome.load.messages, 3 * (2 * pieces * (kNodes - 1) + 2 * of_agreement));
}

TEST(Scripts, EveryCostOfARowIsCharged) {
  const Scenario usual = scripted(small_job("calm", 64));
  const double step_us = figure(usual, "mean_step_us");
  for (const auto cost :
       {&RowCosts::reduce, &RowCosts::reduce_control, &RowCosts::forward, &RowCosts::take_control,
        &RowCosts::take_addend, &RowCosts::take_result, &RowCosts::post_control,
        &RowCosts::post_addend, &RowCosts::post_result, &RowCosts::end, &RowCosts::closing_report,
        &RowCosts::closing_sum, &RowCosts::closing_forward, &RowCosts::closing_first_take,
        &RowCosts::closing_take, &RowCosts::closing_post}) {
    Scenario dearer = usual;
    dearer.row_costs.*cost = 1ms;
    EXPECT_GT(figure(dearer, "mean_step_us"), step_us + 900);
  }
}

TEST(Scripts, ALateNodeStepsOutAndThatPays) {
  Scenario scenario = scripted(small_job("one-late", 256));
  scenario.workload.vector_bytes = 4 * kMiB;
  scenario.choices.tuning.piece_bytes = 16 * kKiB;
  scenario.choices.tuning.row_nodes = 16;
  const workload::Summary with = summary_of(scenario);
  EXPECT_EQ(with["uses_stepping-out"], scenario.turns());
  scenario.choices.tuning.disabled = protocol::parse_mechanisms("stepping-out");
  const workload::Summary without = summary_of(scenario);
  EXPECT_EQ(with["digest"], without["digest"]);
  EXPECT_LT(with["mean_step_us"].get<double>() + 50, without["mean_step_us"].get<double>());
}

TEST(Scripts, ThePhasesAccountForEveryCoreUntilMostNodesHaveCommitted) {
  Scenario scenario = scripted(small_job("one-late", 128));
  scenario.times_phases = true;
  const Outcome outcome = simulate(scenario);
  Duration all{0};
  for (const PhaseTotals& phase : outcome.phases) {
    EXPECT_EQ(phase.steps, outcome.steps.size());
    EXPECT_TRUE(std::ranges::is_sorted(phase.finished));
    for (const Duration time : phase.core_time) {
      EXPECT_GE(time, 0us);
      all += time;
    }
  }
  EXPECT_EQ(all, 128 * outcome.phases.back().finished[1]);
  EXPECT_EQ(outcome.phases.front().last_with_late_rank, outcome.steps.size());
}

TEST(Scripts, ANodeStepsOutOnlyIfItsLinkStaysSlow) {
  constexpr auto kSteppingOut = static_cast<size_t>(protocol::Mechanism::kSteppingOut);
  const auto play = [](const char* name, const char* disabled) {
    Scenario scenario = scripted(small_job(name, 256));
    scenario.workload.vector_bytes = 4 * kMiB;
    scenario.warmup_steps = 6;
    scenario.choices.tuning.disabled = protocol::parse_mechanisms(disabled);
    return simulate(scenario);
  };
  const Outcome relieved = play("slow-link", "");
  const Outcome left = play("slow-link", "slow-relief");
  EXPECT_GT(relieved.uses[kSteppingOut], 0);
  EXPECT_EQ(left.uses[kSteppingOut], 0);
  EXPECT_EQ(relieved.digest, left.digest);
  EXPECT_LT(relieved.steps.back().end - relieved.steps.end()[-2].end,
            left.steps.back().end - left.steps.end()[-2].end);
  EXPECT_EQ(play("bursts", "").uses[kSteppingOut], 0);
}

TEST(Scripts, ThreadsChangeNothing) {
  Scenario scenario = scripted(small_job("karsvik", 320));
  const workload::Summary alone = summary_of(scenario);
  scenario.threads = 3;
  EXPECT_EQ(summary_of(scenario), alone);
}

TEST(Scripts, SumsThatOutgrowTheirSlotsGoAsFrames) {
  Scenario scenario = scripted(small_job("calm", 16));
  EXPECT_EQ(simulate(scenario).load.frames, 0);
  scenario.workload.data = DataKind::kWide;
  const Outcome outcome = simulate(scenario);
  EXPECT_GT(outcome.load.frames, 0);
  EXPECT_EQ(outcome.wrong, 0);
}

TEST(Scripts, WhatTheModelLacksIsRefused) {
  const auto expect_refused = [](auto change) {
    Scenario scenario = scripted(small_job("calm", 16));
    change(scenario);
    EXPECT_THAT([&] { simulate(scenario); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("--scripts cannot play")));
  };
  expect_refused([](Scenario& it) { it.workload = small_job("calm", 8).workload; });
  expect_refused([](Scenario& it) { it.machine.host.byte_cpu_ns = 0.2; });
  expect_refused([](Scenario& it) { it.machine.host.cores = 4; });
  expect_refused([](Scenario& it) { it.play.baseline = "grid"; });
  expect_refused([](Scenario& it) { it.play.completion = workload::Completion::kLocal; });
  expect_refused([](Scenario& it) { it.play.pacing = "off"; });
  expect_refused([](Scenario& it) { it.faults.emplace_back(); });
  expect_refused([](Scenario& it) { it.recorded_step = 0; });
}

}  // namespace
}  // namespace lc::sim
