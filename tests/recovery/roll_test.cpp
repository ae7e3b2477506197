#include "protocol/recovery/roll.hpp"

#include <gmock/gmock.h>

#include <set>

#include "protocol/recovery/blame.hpp"
#include "protocol/recovery/coordinator.hpp"
#include "protocol/recovery/message.hpp"
#include "recovery/sim/dice.hpp"

namespace lc::protocol::recovery {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::ElementsAreArray;

RankSet every(Rank stride, Rank first, size_t count) {
  RankSet set;
  for (size_t i = 0; i < count; ++i) set.insert(first + i * stride);
  return set;
}

// Ranks are dealt to the nodes in turn.
std::shared_ptr<Layout> dealt(uint32_t ranks, uint32_t nodes) {
  std::vector<uint32_t> labels(ranks);
  for (Rank rank = 0; rank < ranks; ++rank) labels[rank] = rank % nodes;
  return std::make_shared<Layout>(labels);
}

TEST(RankSet, BehavesAsASetAndSurvivesTheWire) {
  faultsim::Dice dice(1);
  for (int trial = 0; trial < 200; ++trial) {
    const Rank bound = dice.one_of({9U, 200U, kMaxRanks});
    RankSet set;
    std::set<Rank> model;
    for (int round = 0; round < 20; ++round) {
      RankSet more;
      const size_t before = model.size();
      for (size_t left = dice.below(12); left > 0; --left)
        more.insert(*model.insert(dice.below(bound)).first);
      ASSERT_EQ(set.insert(more), model.size() > before);
      ASSERT_THAT(set.ascending(), ElementsAreArray(model));
      ASSERT_EQ(set.size(), model.size());
      const Rank first = dice.below(bound);
      ASSERT_EQ(set.contains_any(first, first + 3),
                model.lower_bound(first) != model.lower_bound(first + 3));
      const RecoveryState state{.present = set};
      ASSERT_EQ(from_bytes<RecoveryState>(encode(state)), state);
    }
  }
}

TEST(RankSet, TheRunsAroundARankWrapRound) {
  EXPECT_THAT(every(10, 0, 9).around(40, 3).ascending(), ElementsAre(30, 40, 50));
  EXPECT_THAT(every(10, 0, 9).around(0, 3).ascending(), ElementsAre(0, 10, 80));
  EXPECT_THAT(every(10, 0, 9).around(85, 3).ascending(), ElementsAre(0, 10, 80));
}

TEST(Roll, TheLargestJobsStateKeepsWithinItsBound) {
  RankSet set = every(129, 0, 8000);  // Each gap takes two bytes.
  set.insert(every(2, set.bound() + 1, RankSet::kMostRuns - set.run_count()));
  const RecoveryState state{.present = set, .complaint = {LC_CAUSE_DEADLINE, set.ascending()}};
  EXPECT_LE(encode(state).size(), 2 * RankSet::kMostBytes);
  EXPECT_EQ(from_bytes<RecoveryState>(encode(state)), state);
}

TEST(Roll, OneThatOutgrowsADatagramKeepsItsOwnAnswerAndBlamesNobody) {
  constexpr Rank kOwn = kMaxRanks - 50'000;
  const Membership member{1, 0, dealt(kMaxRanks, 1 << 17)};
  const Timing timing(2s, 60s);
  const auto is_ready = [&](RecoveryState known) {
    Coordinator coordinator(member, timing);
    coordinator.step(known, false, Time(0));
    return coordinator.step(known, false, Time(1s));
  };
  RecoveryState known{.ceiling = 0,
                      .urgent = true,
                      .awake = 0xffff,
                      .present = every(100, 0, 3000),
                      .ballot = ballot_after(0, 0)};
  known.answer(kOwn, kOwn);
  EXPECT_TRUE(is_ready(known));
  known.merge({.present = every(50, 25, 9000)}, kOwn);
  EXPECT_TRUE(known.present.contains(kOwn));
  EXPECT_EQ(from_bytes<RecoveryState>(encode(known)), known);
  EXPECT_FALSE(is_ready(known));
}

TEST(Roll, ALostNodeIsOneGapHoweverRanksAreDealt) {
  const Membership member{1, 0, dealt(12, 4)};
  RecoveryState known;
  for (Rank rank = 0; rank < 12; ++rank) {
    if (rank % 4 != 1) known.present.insert(place_of(rank, *member.layout));
  }
  EXPECT_EQ(known.present.run_count(), 2);
  EXPECT_TRUE(lacks_node(known.present, 1, *member.layout));
  EXPECT_FALSE(lacks_node(known.present, 2, *member.layout));
  EXPECT_THAT(assign_blame(known, member).blamed, ElementsAre(1, 5, 9));
}

TEST(Roll, AnExcerptStandsInForItUntilItStopsChanging) {
  EXPECT_FALSE(Excerpt(500, *dealt(1024, 1024), 10ms).runs());
  Excerpt excerpt(500, *dealt(2000, 2000), 10ms);
  EXPECT_FALSE(excerpt.follow({}, 900ms));
  EXPECT_FALSE(excerpt.follow(every(100, 0, 20), 1000ms));
  EXPECT_EQ(excerpt.runs(), every(100, 400, 3));
  EXPECT_FALSE(excerpt.follow(every(50, 0, 20), 1020ms));
  EXPECT_FALSE(excerpt.follow(every(50, 0, 30), 1040ms));
  EXPECT_TRUE(excerpt.follow(every(50, 0, 40), 1050ms));
  EXPECT_FALSE(excerpt.runs());
}

}  // namespace
}  // namespace lc::protocol::recovery
