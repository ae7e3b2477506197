#include "workload/generate.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"

namespace lc::workload {
namespace {

using namespace std::chrono_literals;

TEST(Generate, MakesTheNamedNumberOfRanksLate) {
  const std::pair<const char*, size_t> expected[] = {
      {"calm", 0},       {"one-late", 1}, {"node-late", 8}, {"few-late", 8},
      {"diffuse", 8192}, {"bursts", 0},   {"karsvik", 1}};
  for (const auto& [name, count] : expected) {
    const Workload workload = generate({.name = name, .steps = 5});
    for (uint32_t step = 0; step < workload.steps; ++step) {
      EXPECT_EQ(workload.late_in(step).size(), count) << name;
      EXPECT_LE(workload.worst_lateness(step), 400us) << name;
    }
  }
  EXPECT_THROW(generate({.name = "stormy"}), Error);
}

TEST(Generate, SameLateKeepsToOneRankThatTheSeedChooses) {
  const Workload workload = generate({.name = "same-late"});
  ASSERT_EQ(workload.late.size(), workload.steps);
  const Rank straggler = workload.late[0].rank;
  for (uint32_t step = 0; step < workload.steps; ++step) {
    EXPECT_EQ(workload.lateness(step, straggler), 400us);
  }
  EXPECT_NE(generate({.name = "same-late", .seed = 2}).late[0].rank, straggler);
}

TEST(Generate, StaysWithinATinyOrRaggedJob) {
  for (const std::string& name : public_workload_names()) {
    for (const uint32_t ranks : {1, 11}) {
      for (const Lateness& row : generate({.name = name, .ranks = ranks}).late) {
        ASSERT_LT(row.rank, ranks) << name;
      }
    }
  }
}

TEST(Generate, BurstsComeAtTheStatedRate) {
  const Workload workload = generate({.name = "karsvik"});
  const double expected = 1024 * 200 * 7000.0 / 20200;
  EXPECT_NEAR(workload.bursts.size(), expected, expected / 50);
}

TEST(Generate, OneSlowLinkStaysSlowThroughout) {
  const Workload workload = generate({.name = "slow-link"});
  ASSERT_EQ(workload.bursts.size(), 1);
  EXPECT_EQ(workload.bursts[0].start, 0us);
  EXPECT_GT(workload.bursts[0].duration, 5 * workload.steps * workload.compute);
}

TEST(Generate, OneLinkInAHundredIsSlow) {
  const Workload workload = generate({.name = "slow-links", .steps = 2000});
  Duration slow{0};
  for (const Burst& burst : workload.bursts) {
    slow += burst.duration;
    EXPECT_TRUE(burst.share >= 0.3 && burst.share <= 0.6) << burst.share;
  }
  EXPECT_NEAR(slow / (10.0 * workload.steps * workload.compute * workload.nodes()), 0.01, 0.001);
}

TEST(Generate, TheSeedDecides) {
  EXPECT_EQ(generate({.name = "one-late"}), generate({.name = "one-late"}));
  EXPECT_NE(generate({.name = "one-late"}).late, generate({.name = "one-late", .seed = 2}).late);
}

TEST(Replay, CopiesRanksAndRepeatsSteps) {
  const Workload recording = generate({.name = "diffuse", .ranks = 12, .steps = 50});
  const Workload shape{.ranks = 30, .steps = 70};
  const Workload aligned = replay(recording, shape, Phase::kAligned);
  const Workload staggered = replay(recording, shape, Phase::kStaggered);
  ASSERT_EQ(staggered.late.size(), 30 * 70);
  for (uint32_t step = 0; step < shape.steps; ++step) {
    EXPECT_EQ(aligned.lateness(step, 29), recording.lateness(step % 50, 5));
    EXPECT_EQ(staggered.lateness(step, 5), recording.lateness(step % 50, 5));
  }
  EXPECT_NE(staggered.late, aligned.late);
}

TEST(Stretch, ScalesEveryTime) {
  Workload workload{.late = {{0, 0, 4us}}, .bursts = {{10us, 2us, 0, 0.5}}};
  stretch(workload, 2.5);
  EXPECT_EQ(workload,
            (Workload{.compute = 1750us, .late = {{0, 0, 10us}}, .bursts = {{25us, 5us, 0, 0.5}}}));
}

}  // namespace
}  // namespace lc::workload
