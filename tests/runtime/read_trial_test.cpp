#include "engine/read_trial.hpp"

#include <gtest/gtest.h>

namespace lc::engine {
namespace {

// Returns how many of the operations were direct. The first after each change of way is slow.
int play(ReadTrial& trial, int operations, double staged_cost, double direct_cost) {
  int count = 0;
  for (bool before = false; operations > 0; --operations) {
    const bool direct = trial.wants_direct();
    count += direct;
    trial.note(direct, (direct ? direct_cost : staged_cost) * (direct == before ? 1 : 10));
    before = direct;
  }
  return count;
}

TEST(ReadTrial, SeldomTriesTheDearerWay) {
  ReadTrial trial;
  EXPECT_LT(play(trial, 10'000, 1, 2), 60);
}

TEST(ReadTrial, FollowsAChangeOfTheMachine) {
  ReadTrial trial;
  EXPECT_EQ(play(trial, 50, 2, 1), 50 - ReadTrial::kSamples);
  play(trial, 5000, 2, 1);
  EXPECT_LT(play(trial, 5000, 1, 2), ReadTrial::kSamples * ReadTrial::kLongestRest + 50);
}

TEST(ReadTrial, SoonForgetsAFlatteringStart) {
  ReadTrial trial;
  play(trial, 2 * ReadTrial::kSamples, 1, 2);
  EXPECT_EQ(play(trial, 40, 3, 2), 40 - ReadTrial::kSamples);
}

TEST(ReadTrial, EndsIfTheRanksCannotDoAsItWants) {
  ReadTrial trial;
  for (uint32_t i = 0; i < ReadTrial::kSamples + ReadTrial::kLongestRound; ++i)
    trial.note(false, 1);
  EXPECT_FALSE(trial.wants_direct());
}

}  // namespace
}  // namespace lc::engine
