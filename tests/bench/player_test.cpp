#include <gmock/gmock.h>
#include <unistd.h>

#include <atomic>
#include <cmath>
#include <fstream>
#include <sstream>

#include "bench/bench.hpp"
#include "bench/reference.hpp"
#include "thread_job.hpp"
#include "workload/csv_reader.hpp"
#include "workload/folder.hpp"
#include "workload/summary.hpp"

namespace lc::bench {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::HasSubstr;
using workload::DataKind;
using workload::Summary;

constexpr size_t kBlock = Reference::kMaxRun;
constexpr size_t kElements = 8 * kBlock + 1;  // More than once round the ring, and odd.
constexpr uint64_t kTimedTurn = 3;

void nudge(double& value) { value = std::nextafter(value, INFINITY); }

class PlayerTest : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(folder); }

  // Returns what rank 0 printed last.
  Summary play() {
    write_workload(workload, folder);
    out.str("");
    failed_ranks = 0;
    job.run([&](Collectives& rank) { failed_ranks += run_bench(rank, options, out, errors) != 0; });
    std::string last_line;
    std::istringstream lines(out.str());
    for (std::string line; std::getline(lines, line);) last_line = line;
    return Summary::parse(last_line, nullptr, /*allow_exceptions=*/false);
  }

  void spoil(std::optional<Rank> rank, uint64_t turn,
             const std::function<void(const Delivery&)>& how) {
    job.tamper = [=](const Delivery& delivery) {
      if (delivery.rank == rank.value_or(delivery.rank) && delivery.turn == turn) how(delivery);
    };
  }

  const fs::path folder = fs::path(testing::TempDir()) / ("player-" + std::to_string(getpid()));
  workload::Workload workload{
      .ranks = 3, .steps = 4, .compute = 0us, .halo_bytes = 21, .vector_bytes = 8 * kElements};
  BenchOptions options{
      .folder = folder, .play = {.json = true}, .warmup_steps = 2, .checking = Checking::kAll};
  ThreadJob job;
  std::ostringstream out;
  std::ostringstream errors;
  std::atomic<uint32_t> failed_ranks;
};

TEST_F(PlayerTest, FindsNothingWrongWithExactSumsOfAnyData) {
  for (const DataKind data : {DataKind::kForces, DataKind::kWide, DataKind::kCancelling,
                              DataKind::kSparse, DataKind::kOwned}) {
    workload.data = data;
    const Summary summary = play();
    EXPECT_EQ(summary["wrong"], 0);
    EXPECT_EQ(summary["inexact"], 0);
    EXPECT_EQ(summary["unequal_steps"], 0);
    EXPECT_EQ(summary["checked_share"], 1);
    EXPECT_EQ(summary["nodes"], 2);
    EXPECT_EQ(failed_ranks, 0);
  }
}

TEST_F(PlayerTest, CatchesOneWrongBitOnOneRank) {
  const std::function<void(const Delivery&)> faults[] = {
      [](const Delivery& to) { nudge(to.vector.front()); },
      [](const Delivery& to) { nudge(to.vector.back()); },
      [](const Delivery& to) { nudge(to.scalar); },
      [](const Delivery& to) { to.halo.back().bytes.back() ^= std::byte{1}; }};
  for (const auto& fault : faults) {
    for (const uint64_t turn : {0, 5}) {
      spoil(2, turn, fault);
      EXPECT_EQ(play()["wrong"], 1);
      EXPECT_EQ(failed_ranks, job.ranks);
    }
  }
}

TEST_F(PlayerTest, CatchesTheResultOfTheStepBefore) {
  std::vector<double> stale;
  job.tamper = [&](const Delivery& to) {
    if (to.rank != 1) return;
    if (to.turn == kTimedTurn) std::ranges::copy(stale, to.vector.begin());
    stale.assign(to.vector.begin(), to.vector.end());
  };
  options.checking = Checking::kDue;
  const Summary summary = play();
  EXPECT_EQ(summary["wrong"], 1);
  EXPECT_EQ(summary["unequal_steps"], 1);
}

TEST_F(PlayerTest, SomeRankChecksEveryBlockEvenWithNoTimeToSpare) {
  options.checking = Checking::kFit;
  for (size_t element = 0; element < kElements; element += kBlock) {
    spoil(std::nullopt, kTimedTurn, [=](const Delivery& to) { nudge(to.vector[element]); });
    const Summary summary = play();
    EXPECT_GE(summary["wrong"], 1) << element;
    EXPECT_LT(summary["checked_share"], 1);
  }
}

TEST_F(PlayerTest, PlainSumsAreWrongOnlyIfTheyClaimToBeExact) {
  job.exact = false;
  EXPECT_GT(play()["wrong"], 0);
  job.claims_exact = false;
  const Summary summary = play();
  EXPECT_EQ(summary["wrong"], 0);
  EXPECT_GT(summary["inexact"], 0);
  EXPECT_EQ(summary["unequal_steps"], 0);
}

TEST_F(PlayerTest, PlainSumsMayNotErrBeyondRounding) {
  job.exact = job.claims_exact = false;
  for (const double error : {1e-13, double{NAN}}) {
    spoil(1, kTimedTurn, [=](const Delivery& to) { to.vector[77] += error; });
    EXPECT_EQ(play()["wrong"], 1);
  }
}

TEST_F(PlayerTest, HashesShowRanksThatRoundDifferently) {
  job.claims_exact = false;
  spoil(1, kTimedTurn, [](const Delivery& to) { nudge(to.vector[77]); });
  const Summary summary = play();
  EXPECT_EQ(summary["wrong"], 0);
  EXPECT_EQ(summary["unequal_steps"], 1);
}

TEST_F(PlayerTest, RecordsALateRankAndTheStepThatWaitedForIt) {
  workload = {.ranks = 3, .steps = 3, .compute = 1ms, .vector_bytes = 0, .late = {{1, 2, 30ms}}};
  // One rank is slow to leave the warm-up, so the others arrive before its first step has begun.
  spoil(0, 1, [](const Delivery&) { std::this_thread::sleep_for(5ms); });
  options.times_file = folder / "times.csv";
  const Summary summary = play();
  EXPECT_GE(summary["mean_overrun_us"], 0);

  std::vector<double> arrivals_us;
  std::vector<double> ends_us;
  for (workload::CsvReader csv(options.times_file, "step,rank,arrival_us,end_us"); csv.next();) {
    ASSERT_EQ(csv.index(0, 3) * 3 + csv.index(1, 3), ends_us.size());
    arrivals_us.push_back(csv.number(2, 1e9));
    ends_us.push_back(csv.number(3, 1e9));
  }
  ASSERT_EQ(ends_us.size(), 9);
  EXPECT_GE(std::llround(1e3 * (arrivals_us[5] - ends_us[2])), 31'000'000);  // Whole nanoseconds.
  EXPECT_GE(ends_us[3], arrivals_us[5]);
  EXPECT_LE(3 * summary["mean_step_us"].get<double>(), std::ranges::max(ends_us) + 0.01);

  const auto end_of = [&](size_t step) {
    return std::ranges::max(std::span(&ends_us[3 * step], 3));
  };
  const double first_start_us = end_of(2) - 3 * summary["mean_step_us"].get<double>();
  EXPECT_NEAR(summary["max_step_us"].get<double>(),
              std::max({end_of(0) - first_start_us, end_of(1) - end_of(0), end_of(2) - end_of(1)}),
              0.01);
}

TEST_F(PlayerTest, WritesEachRanksPhasesAlsoForTheWarmUp) {
  workload = {.ranks = 3, .steps = 2, .compute = 1ms, .vector_bytes = 0, .late = {{1, 2, 30ms}}};
  options.phases_folder = folder;
  play();

  const auto last_row = [&](const char* file) {
    std::vector<std::string> lines;
    std::ifstream in(folder / file);
    for (std::string line; std::getline(in, line);) lines.push_back(line);
    EXPECT_EQ(lines.size(), 1 + options.warmup_steps + 2);
    EXPECT_THAT(lines.at(1), testing::StartsWith("-" + std::to_string(options.warmup_steps)));
    std::pair<double, double> arrived_and_ended;
    EXPECT_EQ(std::sscanf(lines.back().c_str(), "1,%lf,,,,%lf", &arrived_and_ended.first,  // NOLINT
                          &arrived_and_ended.second),
              2);
    return arrived_and_ended;
  };
  EXPECT_GE(last_row("0.csv").second, last_row("2.csv").first);
}

TEST_F(PlayerTest, SaysOnceThatTheJobHasTheWrongSize) {
  workload.ranks = 16;
  play();
  EXPECT_THAT(errors.str(), HasSubstr("is for 16 ranks, but this job has 3"));
  EXPECT_EQ(std::ranges::count(errors.str(), '\n'), 1);
  EXPECT_EQ(failed_ranks, job.ranks);
}

TEST_F(PlayerTest, SweepsOverSizes) {
  options.sweep = {.enabled = true, .end_bytes = 600, .factor = 8, .steps = 3, .late_us = 50};
  spoil(0, kTimedTurn, [](const Delivery& to) {
    if (to.vector.size() == 8) nudge(to.vector[0]);
  });
  const Summary rows = play()["rows"];
  ASSERT_EQ(rows.size(), 3);
  EXPECT_EQ(rows[1]["wrong"], 1);
  EXPECT_EQ(rows[2]["wrong"], 0);
  EXPECT_THAT(out.str(), testing::ContainsRegex("\n512 +[0-9]+\\.[0-9]+ "));
}

}  // namespace
}  // namespace lc::bench
