#include "bootstrap/lineup.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <numeric>
#include <random>

namespace lc::bootstrap {
namespace {

using Step = Selection::Step;

constexpr uint64_t kJob = 7;
constexpr uint32_t kRanksEach = 2;

Presence newcomer(uint32_t member, uint32_t members, uint64_t launcher) {
  return {.join = {member, members, kRanksEach, 1}, .launcher = launcher, .replaceable = 1};
}

Presence spare(uint32_t member, uint32_t members, uint64_t launcher) {
  Presence presence = newcomer(member, members, launcher);
  presence.only_replaces = 1;
  return presence;
}

// It has been numbered, and its ranks are waiting.
Presence replacement(uint32_t member, uint32_t members, uint64_t launcher) {
  Presence presence = newcomer(member, members, launcher);
  presence.job = kJob;
  presence.first_rank = member * kRanksEach;
  presence.job_ranks = members * kRanksEach;
  presence.waiting = {presence.first_rank, presence.first_rank + 1};
  return presence;
}

Presence founder(uint32_t member, uint32_t members) {
  Presence presence = replacement(member, members, 0);
  presence.generation = 1;
  presence.lineups = {Lineup()};
  return presence;
}

class Launchers : public ::testing::Test {
 protected:
  Selection select(std::initializer_list<Presence> launchers) {
    here_ = launchers;
    std::vector<const Presence*> pointers;
    pointers.reserve(here_.size());
    for (const Presence& launcher : here_) pointers.push_back(&launcher);
    return select_launchers(pointers);
  }

  std::vector<Presence> here_;
};

TEST_F(Launchers, TryOnlyWhenEveryRankIsWaiting) {
  Presence busy = founder(1, 2);
  busy.waiting.pop_back();
  EXPECT_EQ(select({founder(0, 2)}).step, Step::kWait);
  EXPECT_EQ(select({founder(0, 2), busy}).step, Step::kWait);
  EXPECT_EQ(select({founder(0, 2), founder(1, 2)}).step, Step::kTry);
}

TEST_F(Launchers, OfExactlyHalfThoseWithRankZeroGoOn) {
  EXPECT_EQ(select({founder(0, 2), spare(1, 2, 5)}).step, Step::kNumber);
  EXPECT_EQ(select({spare(0, 2, 5), founder(1, 2)}).step, Step::kWait);
  EXPECT_TRUE(select({replacement(0, 2, 5), founder(1, 2)}).lacks_majority);
  EXPECT_EQ(select({spare(0, 3, 5), founder(1, 3), founder(2, 3)}).job, kJob);
}

TEST_F(Launchers, AMachineThatIsBackInTimeKeepsItsPlace) {
  const Selection selection = select({founder(0, 2), replacement(1, 2, 5), founder(1, 2)});
  EXPECT_EQ(selection.chosen[1], &here_[2]);
  EXPECT_TRUE(selection.refused.empty());
}

TEST_F(Launchers, OneWhoseRanksAreBusyKeepsItsPlaceAndLetsNobodyIn) {
  Presence busy = founder(1, 3);
  busy.waiting.clear();
  EXPECT_EQ(select({founder(0, 3), replacement(1, 3, 5), busy, founder(2, 3)}).step, Step::kWait);
  EXPECT_EQ(select({spare(0, 3, 5), busy, founder(2, 3)}).step, Step::kWait);
}

TEST_F(Launchers, OneThatIsBackTooLateIsRefused) {
  Presence host = founder(0, 2);
  host.generation = 2;
  host.lineups = {{{5, 1}}};
  const Selection selection = select({host, founder(1, 2)});
  EXPECT_EQ(selection.step, Step::kWait);
  ASSERT_EQ(selection.refused.size(), 1);
  EXPECT_EQ(selection.refused[0].first, &here_[1]);
}

TEST_F(Launchers, AReplacementOfAnotherSizeIsRefused) {
  Presence larger = spare(2, 3, 5);
  ++larger.join.ranks;
  EXPECT_EQ(select({founder(0, 3), founder(1, 3), larger}).refused.size(), 1);
}

TEST_F(Launchers, AJobWithoutRestartsTakesNoNewHost) {
  Presence first = founder(1, 3);
  Presence second = founder(2, 3);
  first.replaceable = second.replaceable = 0;
  EXPECT_EQ(select({spare(0, 3, 5), first, second}).step, Step::kWait);
}

TEST_F(Launchers, WhatIsLeftOfAnEarlierJobDoesNotKeepANewOneFromStarting) {
  const Selection selection =
      select({newcomer(0, 3, 1), newcomer(1, 3, 2), founder(2, 3), newcomer(2, 3, 3)});
  EXPECT_EQ(selection.step, Step::kNumber);
  EXPECT_EQ(selection.job, 0);
}

// In a job whose last member has arguments of its own.
Presence running(uint64_t command, Presence launcher) {
  launcher.command = command;
  if (is_numbered(launcher)) launcher.job_commands = {{10, 0}, {11, 2}};
  return launcher;
}

TEST_F(Launchers, ThoseOfTheNextJobTakeNoPlaceInThisOne) {
  const Presence first = running(10, founder(0, 3));
  const Presence second = running(10, founder(1, 3));
  const Presence last = running(11, founder(2, 3));
  const Presence next = running(10, newcomer(2, 3, 5));
  EXPECT_EQ(select({first, second, next}).step, Step::kWait);
  EXPECT_TRUE(select({first, second, next}).refused.empty());
  EXPECT_EQ(select({running(11, newcomer(0, 3, 5)), second, last}).step, Step::kWait);
  EXPECT_EQ(select({running(10, newcomer(0, 3, 5)), second, last}).step, Step::kWait);
  EXPECT_EQ(select({running(10, spare(0, 3, 5)), second, last}).step, Step::kNumber);
  const Selection selection = select({first, second, next, running(11, spare(2, 3, 6))});
  EXPECT_EQ(selection.step, Step::kNumber);
  EXPECT_EQ(selection.chosen[2], &here_[3]);
}

TEST_F(Launchers, AFounderWhoseAnswerWasLostGetsInUntilTheFirstWorld) {
  Presence host = founder(0, 2);
  Presence caller = newcomer(1, 2, 5);
  EXPECT_EQ(select({host, caller}).step, Step::kWait);
  caller.lost_an_answer = 1;
  EXPECT_EQ(select({host, caller}).step, Step::kNumber);
  host.generation = 2;
  EXPECT_EQ(select({host, caller}).step, Step::kWait);
}

TEST_F(Launchers, ThoseThatAJobHasNumberedDoNotGoOnWithoutIt) {
  EXPECT_EQ(select({replacement(0, 2, 5), replacement(1, 2, 6)}).step, Step::kWait);
  EXPECT_EQ(select({spare(0, 2, 5), replacement(1, 2, 6)}).step, Step::kWait);
}

TEST_F(Launchers, ASpareFoundsNoJobAndHindersNone) {
  const Presence early = spare(1, 2, 6);
  EXPECT_TRUE(select({newcomer(0, 2, 5), early}).lacks_majority);
  EXPECT_EQ(select({newcomer(0, 2, 5), early, newcomer(1, 2, 7)}).step, Step::kNumber);
  EXPECT_EQ(select({founder(0, 2), early}).step, Step::kNumber);
}

TEST_F(Launchers, OneForWhichAloneATryHasSucceededDoesNotOustItsReplacement) {
  Presence host = founder(0, 2);
  Presence old = founder(1, 2);
  Presence next = replacement(1, 2, 5);
  old.generation = generation_of_try(select({host, old}).chosen);
  remember_try(host, {kJob, old.generation, Lineup()});
  const Selection second = select({host, next});
  host.generation = next.generation = generation_of_try(second.chosen);
  host.lineups = next.lineups = {lineup_of(second.chosen)};
  const Selection third = select({host, old, next});
  EXPECT_EQ(third.chosen[1], &here_[2]);
  EXPECT_EQ(third.refused.size(), 1);
}

TEST_F(Launchers, ANewHostLearnsFromTheOthersThatAPlaceWasGranted) {
  Presence witness = founder(2, 5);
  witness.grants = {{.launcher = 4, .member = 1}};
  Presence later = founder(3, 5);
  later.grants = {{.launcher = 5, .member = 1, .number = 1}};
  const Selection selection = select(
      {spare(0, 5, 6), founder(1, 5), replacement(1, 5, 4), replacement(1, 5, 5), later, witness});
  EXPECT_EQ(selection.chosen[1], &here_[3]);
  EXPECT_EQ(selection.refused.size(), 2);
}

// Any launchers may meet, with any replacements, and any of them may miss the Admission or the news
// of success. A world whose launchers all still stand by it must never have a successor.
class RandomTries {
 public:
  static constexpr uint32_t kMembers = 5;

  explicit RandomTries(uint32_t seed) : random_(seed) {
    for (uint32_t member = 0; member < kMembers; ++member) {
      world_.push_back(&launchers_[member].emplace_back(founder(member, kMembers)));
    }
  }

  // Returns whether a world was formed.
  bool play() {
    const std::vector<Presence*> met = draw();
    const std::vector<const Presence*> view(met.begin(), met.end());
    if (select_launchers(view).step != Step::kTry) return false;
    const bool all_admitted = random_() % 3 != 0;
    const uint64_t generation = std::ranges::max(met, {}, &Presence::generation)->generation + 1;
    for (Presence* launcher : met) {
      if (all_admitted || random_() % 2 == 0) launcher->lineups.push_back(lineup_of(view));
    }
    if (!all_admitted) return false;
    for (Presence* launcher : met) {
      if (random_() % 2 == 0) continue;
      launcher->generation = generation;
      launcher->lineups = {launcher->lineups.back()};
    }
    const int kept =
        std::inner_product(met.begin(), met.end(), world_.begin(), 0, std::plus(), std::equal_to());
    EXPECT_GT(2 * kept, kMembers) << "the last world could be going on";
    world_ = met;
    return true;
  }

 private:
  std::vector<Presence*> draw() {
    std::vector<Presence*> met;
    for (uint32_t member = 0; member < kMembers; ++member) {
      std::deque<Presence>& all = launchers_[member];
      if (all.size() < 3 && random_() % 8 == 0) {
        all.push_back(replacement(member, kMembers, all.size()));
      }
      met.push_back(&all[random_() % all.size()]);
    }
    return met;
  }

  std::minstd_rand random_;
  std::array<std::deque<Presence>, kMembers> launchers_;
  std::vector<Presence*> world_;
};

TEST(Lineup, EachWorldKeepsMostLaunchersOfTheLast) {
  int worlds = 0;
  for (uint32_t seed = 1; seed <= 500; ++seed) {
    RandomTries tries(seed);
    for (int i = 0; i < 60; ++i) worlds += tries.play() ? 1 : 0;
  }
  EXPECT_GT(worlds, 2000);
}

}  // namespace
}  // namespace lc::bootstrap
