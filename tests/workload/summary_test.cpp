#include "workload/summary.hpp"

#include <gtest/gtest.h>

#include <sstream>

namespace lc::workload {
namespace {

using namespace std::chrono_literals;

TEST(Distribution, TakesPercentilesByNearestRank) {
  std::vector<Duration> times;
  for (int us = 200; us > 0; --us) times.emplace_back(us * 1us);
  const Distribution distribution = distribution_of(times);
  EXPECT_EQ(distribution.mean_us, 100.5);
  EXPECT_EQ(distribution.p50_us, 100);
  EXPECT_EQ(distribution.p99_us, 198);
  EXPECT_EQ(distribution.max_us, 200);
}

TEST(Summary, ExposesWhatComputeAndTheWorstLatenessDoNotExplain) {
  const Workload workload{.steps = 2, .late = {{1, 0, 100us}, {1, 5, 400us}}};
  const std::vector<Time> ends = {1010us, 2310us};
  std::ostringstream out;
  print_summary(out, summarise(workload, {}, step_times(10us, ends), 3), true);
  const Summary printed = Summary::parse(out.str());
  EXPECT_EQ(out.str().find('\n'), out.str().size() - 1);
  EXPECT_EQ(printed["mean_step_us"], 1150);
  EXPECT_EQ(printed["p50_step_us"], 1000);
  EXPECT_EQ(printed["p99_step_us"], 1300);
  EXPECT_EQ(printed["exposed_us"], 250);
  EXPECT_EQ(printed["wrong"], 3);
}

}  // namespace
}  // namespace lc::workload
