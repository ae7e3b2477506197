#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "base/error.hpp"
#include "kernel_costs/kernel_timer.hpp"
#include "sim/data/sizes.hpp"
#include "sim/footprint.hpp"
#include "sim/scenarios.hpp"

namespace lc::sim {
namespace {

using namespace std::chrono_literals;
using workload::Summary;

Scenario random_scenario(std::mt19937_64& random) {
  const auto names = workload::public_workload_names();
  Scenario scenario = small_job("calm", 1);
  scenario.workload = workload::generate(
      {.name = names[random() % names.size()],
       .ranks = static_cast<uint32_t>(1 + random() % any_of(random, {4, 20, 120})),
       .ranks_per_node = any_of(random, {1U, 2U, 3U, 8U}),
       .steps = 3,
       .compute = any_of(random, {0us, 700us}),
       .halo_bytes = any_of<uint64_t>(random, {0, 16 * kKiB}),
       .vector_bytes = any_of<uint64_t>(random, {0, 8, 256, 264, 70'000, kMiB, 13 * kMiB + 8}),
       .data = static_cast<workload::DataKind>(random() % 4),
       .seed = random()},
      {.burst_gap = 1ms});
  scenario.play = {any_of(random, {"", "", "", "", "binomial", "doubling", "halving", "grid"}),
                   static_cast<workload::Buffers>(random() % 2),
                   static_cast<workload::Order>(random() % 2)};
  scenario.choices.tuning = {any_of(random, {32U << 10, 128U << 10}),
                             any_of<uint16_t>(random, {3, 8, 32}), any_of<uint16_t>(random, {2, 8}),
                             any_of<uint16_t>(random, {2, 16})};
  scenario.play.pacing = any_of(random, {"auto", "off", "1", "256K"});
  scenario.train_packets = 16;
  auto& [fabric, host] = scenario.machine;
  fabric.nodes_per_leaf = any_of(random, {2U, 32U});
  fabric.port_buffer_bytes = any_of(random, {8 * kKiB, 512 * kKiB});
  fabric.jitter = host.jitter = host.wake = any_of(random, {0us, 30us});
  host.cores = any_of(random, {1U, 8U, 9U});
  host.byte_cpu_ns = any_of(random, {0.0, 0.2});
  return scenario;
}

TEST(Simulation, LocalCompletionGivesTheSameBitsForAnyJob) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Scenario scenario = random_scenario(random);
    scenario.play.completion = workload::Completion::kLocal;
    const Outcome local = simulate(scenario);
    ASSERT_EQ(local.wrong, 0);
    ASSERT_EQ(local.steps.size(), 3);
    scenario.play.completion = workload::Completion::kAgreed;
    ASSERT_TRUE(!scenario.exact() || local.digest == simulate(scenario).digest);
  }
}

TEST(Simulation, AnyBuffersAndPartsGiveRightSums) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Scenario scenario = random_scenario(random);
    scenario.play.order = workload::Order::kOverlapped;
    scenario.play.buffers = static_cast<workload::Buffers>(seed % 4);
    scenario.play.parts = std::clamp<uint64_t>(scenario.workload.vector_count(), 1, 1 + seed % 7);
    const Outcome outcome = simulate(scenario);
    ASSERT_EQ(outcome.wrong, 0);
    ASSERT_EQ(outcome.steps.size(), 3);
  }
}

TEST(Simulation, ASumInPlaceIsCopiedOutAsEarlyAsAnyOther) {
  Scenario scenario = small_job("one-late", 128);
  scenario.workload.vector_bytes = 4 * kMiB;  // A shorter copy hides behind the slowest node.
  const auto step_with = [&](workload::Buffers buffers) {
    scenario.play.buffers = buffers;
    return figure(scenario, "mean_step_us");
  };
  EXPECT_EQ(step_with(workload::Buffers::kInPlace), step_with(workload::Buffers::kSharedInput));
  EXPECT_LT(step_with(workload::Buffers::kShared), step_with(workload::Buffers::kInPlace));
  EXPECT_LT(step_with(workload::Buffers::kInPlace), step_with(workload::Buffers::kPrivate));
}

TEST(Simulation, WorkOnPartsIsNeitherAddedNorLost) {
  Scenario scenario = small_job("calm", 1);
  scenario.workload.halo_bytes = 0;
  scenario.workload.vector_bytes = 64;
  const double whole = figure(scenario, "mean_step_us");
  scenario.play.parts = 4;
  EXPECT_NEAR(figure(scenario, "mean_step_us"), whole, 10);
}

TEST(Simulation, ThreadsChangeNothing) {
  Scenario busy = small_job("karsvik", 320);
  busy.play.victim_pause = 100us;
  busy.recorded_step = 1;
  Scenario slow = small_job("one-late", 44, 4);
  slow.machine = read_machine(MACHINES "/tcp-10g.toml");
  slow.play.buffers = workload::Buffers::kPrivate;
  slow.play.completion = workload::Completion::kLocal;
  Scenario failing = small_job("calm", 48, 2);
  failing.faults = {parse_fault("cut:3@900+300", failing.workload),
                    parse_fault("kill:17@1700", failing.workload)};
  for (Scenario scenario : {busy, slow, failing}) {
    const auto output = [&] {
      const Outcome outcome = simulate(scenario);
      std::string text = summarise(scenario, outcome).dump();
      if (!outcome.record) return text;
      for (const auto& row : outcome.record->messages)
        text += fmt::format("{} {} {} {}\n", row.topic, row.from, row.to, row.received_us);
      for (const auto& row : outcome.record->work)
        text += fmt::format("{} {} {} {}\n", row.what, row.node, row.rank, row.end_us);
      return text;
    };
    const std::string alone = output();
    for (const uint32_t threads : {2, 5}) {
      scenario.threads = threads;
      EXPECT_TRUE(output() == alone) << scenario.workload.name << " on " << threads << " threads";
    }
  }
}

TEST(Simulation, ARankThatLeavesEarlyDoesNotTakeTheEngineWithIt) {
  Scenario scenario = small_job("calm", 512);
  scenario.play.baseline = "grid";
  scenario.warmup_steps = 2;
  for (const uint32_t piece_bytes : {8 * kKiB, 16 * kKiB, 32 * kKiB}) {
    scenario.choices.tuning = {.piece_bytes = piece_bytes, .row_nodes = 8};
    EXPECT_LT(figure(scenario, "exposed_timer_us"), 1) << piece_bytes;
  }
}

TEST(Simulation, LocalCompletionSavesTheCommit) {
  Scenario scenario = small_job("calm", 512);
  scenario.warmup_steps = 2;  // Until a node has measured its link, it sends too timidly.
  const double agreed_us = figure(scenario, "mean_step_us");
  scenario.play.completion = workload::Completion::kLocal;
  EXPECT_LT(figure(scenario, "mean_step_us"), agreed_us - 5);
}

TEST(Simulation, ANodesOnlyRankCopiesItsLibraryBuffer) {
  Scenario scenario = small_job("calm", 16, 1);
  scenario.workload.halo_bytes = 0;
  scenario.warmup_steps = 10;
  EXPECT_GT(figure(scenario, "node_copy_us"), 50);
  scenario.play.completion = workload::Completion::kLocal;
  EXPECT_GT(figure(scenario, "node_copy_us"), 50);
}

TEST(Simulation, AnyJobOnAnyMachineIsRightAndNoFasterThanItsFloor) {
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Scenario scenario = random_scenario(random);
    const Outcome outcome = simulate(scenario);
    ASSERT_EQ(outcome.wrong, 0);
    ASSERT_EQ(outcome.steps.size(), 3);
    // Only the first step starts on all ranks at once.
    const Time due = scenario.workload.compute + scenario.workload.worst_lateness(0);
    EXPECT_GE(outcome.steps[0].end, due + outcome.steps[0].floor);
  }
}

TEST(Simulation, TheSameSeedGivesTheSameOutputAndAnotherDoesNot) {
  Scenario scenario = small_job("diffuse", 64);
  scenario.machine.fabric.jitter = scenario.machine.host.jitter = 5us;
  const Summary first = summary_of(scenario);
  EXPECT_EQ(summary_of(scenario), first);
  ++scenario.workload.seed;
  EXPECT_NE(summary_of(scenario)["mean_step_us"], first["mean_step_us"]);
}

TEST(Simulation, TheDigestDependsOnTheInputsAndNotOnThePlan) {
  Scenario scenario = small_job("diffuse", 64);
  const Summary digest = summary_of(scenario)["digest"];
  scenario.choices.tuning = {.piece_bytes = 8 * kKiB, .row_nodes = 3};
  EXPECT_EQ(summary_of(scenario)["digest"], digest);
  ++scenario.workload.seed;
  EXPECT_NE(summary_of(scenario)["digest"], digest);
}

TEST(Simulation, TheWarmUpIsLeftOutAndTheBurstsStartAfterIt) {
  Scenario scenario = small_job("calm", 16);
  scenario.choices.tuning = {.piece_forced = true, .row_forced = true};
  scenario.workload.bursts = {{.start = 0us, .duration = 2ms, .node = 0, .share = 1}};
  const Summary cold = summary_of(scenario);
  scenario.warmup_steps = 5;
  const Summary warm = summary_of(scenario);
  EXPECT_EQ(warm["steps"], 3);
  EXPECT_GT(warm["max_step_us"], 2000);
  EXPECT_NEAR(warm["mean_step_us"], cold["mean_step_us"], 20);
  EXPECT_NEAR(warm["node_link_us"], cold["node_link_us"], 1);
}

TEST(Simulation, ThePartsOfTheExposedTimeAddUp) {
  const Summary summary = summary_of(small_job("karsvik", 512));
  double total_us = 0;
  for (const auto& item : summary.items()) {
    if (item.key().starts_with("exposed_") && item.key() != "exposed_us") {
      total_us += item.value().get<double>();
    }
  }
  EXPECT_NEAR(total_us, summary["exposed_us"], 1e-6);
  EXPECT_GT(summary["mean_step_us"], summary["floor_step_us"]);
}

TEST(Simulation, PrivateBuffersCostACopyInAndOneOut) {
  Scenario scenario = small_job("calm", 32);
  scenario.workload.halo_bytes = 0;
  EXPECT_EQ(figure(scenario, "node_copy_us"), 0);
  scenario.play.buffers = workload::Buffers::kPrivate;
  // Direct folds save one of the node's sixteen at most.
  EXPECT_NEAR(figure(scenario, "node_copy_us") / (kMiB / 14e3), 15.35, 0.35);
}

TEST(Simulation, ABlockingScalarHidesTheSkewFromTheVector) {
  Scenario scenario = small_job("one-late", 256);
  scenario.choices.tuning.piece_bytes = 8 * kKiB;
  const double overlapped_us = figure(scenario, "exposed_us");
  scenario.play.order = workload::Order::kBlocking;
  EXPECT_GT(figure(scenario, "exposed_us"), overlapped_us + 30);
}

TEST(Simulation, FoldingIsBoundByTheCoresAndThenByTheMemory) {
  Scenario scenario = small_job("calm", 8);
  scenario.workload.halo_bytes = 0;
  const double eight_cores_us = figure(scenario, "exposed_us");
  scenario.machine.host.cores = 2;
  EXPECT_NEAR(figure(scenario, "exposed_us") / eight_cores_us, 4, 0.2);
  scenario.machine.host.cores = 8;
  scenario.machine.host.memory = {10};
  EXPECT_NEAR(figure(scenario, "exposed_us") / (9 * kMiB / 10e3), 1, 0.02);
}

TEST(Simulation, NodesOnOneMachineShareItsMemory) {
  Scenario scenario = small_job("calm", 32);
  scenario.machine.host.memory = {10};
  const double apart_us = figure(scenario, "exposed_us");
  scenario.machine.host.common_memory = {10};
  EXPECT_NEAR(figure(scenario, "exposed_us") / apart_us, 4, 0.4);
}

TEST(Simulation, TheEngineDelaysARankWhenAllCoresCompute) {
  Scenario scenario = small_job("node-late", 64);
  scenario.workload.steps = 1;
  const auto last_arrival = [&] { return simulate(scenario).steps[0].last_arrival; };
  EXPECT_GT(last_arrival(), 1100us);
  scenario.machine.host.cores = 9;
  EXPECT_EQ(last_arrival(), 1100us);
}

TEST(Simulation, ACoreThatCopiesEveryByteLimitsAFastLink) {
  Scenario scenario = small_job("calm", 2, 1);
  scenario.workload.halo_bytes = 0;
  scenario.play.baseline = "grid";
  scenario.machine.host.byte_cpu_ns = 1;
  EXPECT_NEAR(figure(scenario, "exposed_us") / (2 * kMiB / 1e3), 1, 0.05);
}

TEST(Simulation, AChecksumIsChargedForWhatIsReceivedAndForContributions) {
  Scenario scenario = small_job("calm", 2, 1);
  scenario.workload.halo_bytes = 0;
  scenario.play.baseline = "grid";
  scenario.machine.host.byte_cpu_ns = 1;
  const double without_us = figure(scenario, "exposed_us");
  scenario.machine.host.checksum_ns = 1;
  EXPECT_NEAR(figure(scenario, "exposed_us") / without_us, 1.75, 0.1);
}

TEST(Simulation, AnotherCommunicatorGetsItsTurnWhileTheEngineHasAlwaysMoreToSend) {
  Scenario scenario = small_job("calm", 16, 2);
  scenario.machine = read_machine(MACHINES "/tcp-10g.toml");
  scenario.workload.vector_bytes = 4 * kMiB;
  scenario.choices.tuning = {.piece_bytes = 8 * kKiB, .piece_forced = true};
  scenario.play.victim_pause = 100us;
  scenario.warmup_steps = 3;
  const workload::Summary summary = summary_of(scenario);
  EXPECT_LT(summary["p99_victim_us"].get<double>(), summary["exposed_us"].get<double>() / 6);
}

TEST(Simulation, TheRecordHoldsTheChosenStep) {
  Scenario scenario = small_job("one-late", 64);
  scenario.choices.tuning = {.piece_bytes = 128 * kKiB, .piece_forced = true};
  scenario.warmup_steps = 2;
  scenario.recorded_step = 1;
  const Outcome outcome = simulate(scenario);
  const record::Record& record = outcome.record.value();
  ASSERT_EQ(record.steps.size(), 3);
  EXPECT_EQ(record.steps[1].last_rank, scenario.workload.late_in(1)[0].rank);
  EXPECT_EQ(record.steps[1].end_us, workload::to_us(outcome.steps[1].end));
  EXPECT_EQ(record.path.back().end_us, record.steps[1].end_us);
  EXPECT_EQ(record.links.front().node, record.steps[1].last_rank / 8);
  for (const record::MessageRow& row : record.messages) {
    EXPECT_GT(row.sent_us, record.steps[0].end_us);
    EXPECT_LT(row.sent_us, record.steps[2].median_arrival_us);
  }
  const auto is_final_fold = [](const record::WorkRow& row) {
    return row.call == "vector" && row.what == "fold_final";
  };
  EXPECT_EQ(std::ranges::count_if(record.work, is_final_fold), 8 * 8);

  const Summary recorded = summarise(scenario, outcome);
  scenario.recorded_step.reset();
  EXPECT_EQ(summary_of(scenario), recorded);
}

TEST(Sizes, PartialsHaveTheWidthThatTheCodecGivesOnALargerSample) {
  for (const auto kind : {workload::DataKind::kForces, workload::DataKind::kWide}) {
    Scenario scenario = small_job("calm", 512);
    scenario.workload.data = kind;
    const Sizes sizes(scenario.workload);
    for (const uint32_t ranks : {8, 48, 256}) {
      EXPECT_NEAR(sizes.of_partial(1000, ranks).bytes / 1000.0 /
                      kernel_costs::partial_bytes_per_element(kind, ranks),
                  1, 0.03);
    }
  }
}

TEST(Sizes, OwnedDataIsRightAndSendsLittleButTheResult) {
  for (const uint32_t ranks_per_node : {1, 8}) {
    Scenario scenario = small_job("one-late", 256, ranks_per_node);
    const double dense_us = figure(scenario, "node_link_us");
    scenario.workload.data = workload::DataKind::kOwned;
    const Summary owned = summary_of(scenario);
    EXPECT_EQ(owned["wrong"], 0);
    EXPECT_LT(owned["node_link_us"], 0.7 * dense_us);
    scenario.play.baseline = "grid";
    EXPECT_EQ(figure(scenario, "wrong"), 0);
    EXPECT_GT(figure(scenario, "node_link_us"), 0.85 * dense_us) << "it sends its zeros";
  }
}

TEST(Footprint, ARunThatDoesNotFitIsRefusedWithAnEstimate) {
  const Scenario scenario = small_job("calm", 1 << 20);
  refuse_if_too_large(scenario, 64 * kKiB * kMiB);
  EXPECT_THAT([&] { refuse_if_too_large(scenario, kKiB * kMiB); },
              testing::ThrowsMessage<Error>(testing::ContainsRegex("about [0-9.]+ GiB.*1.0 GiB")));
}

TEST(Footprint, EveryRankHoldsTheListOfTheLost) {
  Scenario scenario = small_job("calm", 1 << 17);
  scenario.faults = {parse_fault("kill:0-7@1", scenario.workload)};
  refuse_if_too_large(scenario, 16 * kKiB * kMiB);
  scenario.faults = {parse_fault("cut:0-4999@1", scenario.workload)};
  EXPECT_THROW(refuse_if_too_large(scenario, 16 * kKiB * kMiB), Error);
}

TEST(Footprint, AFaultInAJobTooLargeToRecoverIsRefusedBeforeItsWarmUp) {
  Scenario scenario = small_job("calm", 1 << 21);
  scenario.faults = {parse_fault("kill:0@1", scenario.workload)};
  EXPECT_THAT([&] { refuse_if_too_large(scenario, UINT64_MAX); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("ranks at most")));
}

TEST(Simulation, TwoSmallValuesThatAreIssuedTogetherShareTheirMessages) {
  Scenario scenario = small_job("one-late", 1024);
  scenario.warmup_steps = 10;
  scenario.workload.halo_bytes = scenario.workload.vector_bytes = 0;
  const workload::Summary one = summary_of(scenario);
  scenario.workload.vector_bytes = 1024;
  const workload::Summary two = summary_of(scenario);
  EXPECT_LT(two["exposed_us"].get<double>(), 1.2 * one["exposed_us"].get<double>());
  EXPECT_LT(two["node_messages"].get<double>(), 1.6 * one["node_messages"].get<double>());
}

}  // namespace
}  // namespace lc::sim
