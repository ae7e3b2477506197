#include "runtime/checkpoints/plan.hpp"

#include <gmock/gmock.h>

#include <random>

namespace lc::runtime::checkpoints {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(CheckpointPlaces, AreOnAnotherNodeAndUnderAnotherSwitch) {
  std::minstd_rand random(1);
  for (int turn = 0; turn < 3000; ++turn) {
    std::vector<uint32_t> labels(2 + random() % 30);
    std::vector<Switches> of_label(1 + random() % 8);
    const uint32_t leaves = 1 + random() % 3;
    for (Switches& switches : of_label) switches.leaf = random() % leaves;
    for (uint32_t& label : labels) label = random() % of_label.size();
    const protocol::Layout layout(labels, of_label);
    std::vector<Switches> of_node(layout.node_count());
    std::vector<size_t> under_leaf(leaves);
    for (Rank rank = 0; rank < labels.size(); ++rank)
      ++under_leaf[(of_node[layout.node_of(rank)] = of_label[labels[rank]]).leaf];

    const std::vector<Rank> keepers = place_copies(layout, of_node);
    const bool has_room = 4 * std::ranges::max(under_leaf) <= 3 * labels.size();
    for (Rank rank = 0; rank < labels.size(); ++rank) {
      const uint32_t there = labels[keepers[rank]];
      ASSERT_NE(keepers[rank], rank);
      ASSERT_TRUE(layout.node_count() == 1 || there != labels[rank]);
      ASSERT_TRUE(!has_room || of_label[there] != of_label[labels[rank]]);
    }
  }
}

TEST(CheckpointPlaces, GiveEachRankOfEqualNodesOneCopy) {
  const protocol::Layout layout(std::vector<uint32_t>{0, 0, 1, 1, 2, 2});
  EXPECT_THAT(place_copies(layout, std::vector<Switches>(3)), ElementsAre(2, 3, 4, 5, 0, 1));
}

// Of a checkpoint with two parts, whose owners are the job's ranks 0 and 1.
Holding sealed(uint64_t number, uint64_t checkpoint, Rank part, uint64_t line = 1) {
  return {{number, checkpoint, line, 2, 1}, {part, part, 8}};
}
Holding unsealed(uint64_t number, uint64_t checkpoint) { return {{number, checkpoint, 1}}; }

Choice choose_on_two(const std::vector<Holding>& census) {
  return choose(census, std::array<JobRank, 2>{1, 7});
}

TEST(CheckpointChoice, IsTheNewestAndGivesEachPartToItsOwnerOrAnHeir) {
  const Choice choice = choose_on_two(
      {sealed(1, 10, 0), sealed(1, 10, 1), sealed(2, 20, 0), sealed(2, 20, 1), {}, {}});
  EXPECT_EQ(choice.attempt.value_or(Attempt{}).checkpoint, 20);
  ASSERT_EQ(choice.routes.size(), 2);
  EXPECT_THAT(choice.routes[0].holders, ElementsAre(0));
  EXPECT_THAT(choice.routes[1].holders, ElementsAre(1));
  EXPECT_EQ(choice.routes[1].heir, 0);
}

TEST(CheckpointChoice, PassesOverOnlyASaveThatIsRefuted) {
  std::vector census{sealed(1, 10, 0), sealed(2, 20, 0), sealed(1, 10, 1), Holding{}};
  EXPECT_THAT(choose_on_two(census).problem, HasSubstr("first that of rank 1"));
  census.back() = unsealed(2, 99);
  EXPECT_FALSE(choose_on_two(census).attempt);
  census.back() = unsealed(2, 20);
  EXPECT_EQ(choose_on_two(census).attempt.value_or(Attempt{}).checkpoint, 10);
}

TEST(CheckpointChoice, KeepsToARestoreWhateverARankThatWasAwayKnows) {
  for (const Holding& stale : {unsealed(1, 10), sealed(2, 20, 0)}) {
    const Choice choice = choose_on_two({sealed(3, 10, 0), sealed(3, 10, 1), stale, {}});
    EXPECT_EQ(choice.attempt.value_or(Attempt{}).checkpoint, 10);
  }
}

TEST(CheckpointChoice, IsNoNewerForRestoresOnASplit) {
  std::vector census{sealed(3, 10, 0), sealed(3, 10, 1), sealed(2, 20, 0), sealed(2, 20, 1)};
  census[0].attempt.inherited_order = census[1].attempt.inherited_order = 1;
  EXPECT_EQ(choose_on_two(census).attempt.value_or(Attempt{}).checkpoint, 20);
}

TEST(CheckpointChoice, IsRefusedBetweenCheckpointsThatWereSavedApart) {
  for (const Holding& rival : {sealed(1, 20, 0, 2), sealed(3, 20, 0)}) {
    EXPECT_THAT(choose_on_two({sealed(3, 10, 0), sealed(3, 10, 1), rival, {}}).problem,
                HasSubstr("saved apart"));
  }
}

TEST(CheckpointChoice, IsInDoubtUnlessSomeRankVouchesForIt) {
  std::vector census{sealed(1, 10, 0), Holding{}, sealed(2, 10, 0), sealed(2, 10, 1)};
  census[2].attempt.may_be_outdated = 1;
  EXPECT_EQ(choose_on_two(census).attempt.value_or(Attempt{}).in_doubt, 0);
  census[3].attempt.may_be_outdated = 1;
  EXPECT_EQ(choose_on_two(census).attempt.value_or(Attempt{}).in_doubt, 1);
}

TEST(CheckpointChoice, LostRanksCouldHaveSavedOnlyWithAPlaceForCopiesAndLeaveToShrink) {
  using Numbers = std::vector<uint32_t>;
  const auto could = [](const Numbers& node_of, const Numbers& lost, bool need_majority,
                        const Numbers& blamed = {}) {
    return could_have_saved(lost, blamed, node_of, need_majority);
  };
  EXPECT_TRUE(could({0, 1, 2, 3}, {0, 2}, true));
  EXPECT_FALSE(could({0, 1, 2, 3}, {1, 3}, true));
  EXPECT_TRUE(could({0, 1, 2, 3}, {1, 3}, false));
  EXPECT_FALSE(could({0, 1, 2, 3}, {1, 3}, false, {3}));
  EXPECT_FALSE(could({0, 0, 0, 1}, {0, 1, 2}, true));
  EXPECT_TRUE(could({0, 0, 0}, {0, 1}, true));
  EXPECT_FALSE(could({0, 0}, {0}, true));
}

}  // namespace
}  // namespace lc::runtime::checkpoints
