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
    for (Rank rank = 0; rank < labels.size(); ++rank) {
      const uint32_t there = labels[keepers[rank]];
      ASSERT_NE(keepers[rank], rank);
      ASSERT_TRUE(layout.node_count() == 1 || there != labels[rank]);
      const bool has_room = 2 * under_leaf[of_label[labels[rank]].leaf] <= labels.size();
      ASSERT_TRUE(!has_room || of_label[there] != of_label[labels[rank]]);
    }
  }
}

TEST(CheckpointPlaces, GiveEachRankOfEqualNodesOneCopy) {
  const protocol::Layout layout(std::vector<uint32_t>{0, 0, 1, 1, 2, 2});
  EXPECT_THAT(place_copies(layout, std::vector<Switches>(3)), ElementsAre(2, 3, 4, 5, 0, 1));
}

TEST(CheckpointPlaces, GiveEachRankOneCopyWhateverTheSwitchesUnlessANodeHasMost) {
  std::minstd_rand random(2);
  for (int turn = 0; turn < 3000; ++turn) {
    std::vector<uint32_t> labels(2 + random() % 30);
    std::vector<Switches> of_label(2 + random() % 5);
    for (Switches& switches : of_label) switches.leaf = random() % 3;
    for (uint32_t& label : labels) label = random() % 3 == 0 ? 0 : random() % of_label.size();
    const protocol::Layout layout(labels, of_label);
    if (layout.node_count() == 1) continue;
    std::vector<Switches> of_node(layout.node_count());
    size_t largest = 0;
    for (Rank rank = 0; rank < labels.size(); ++rank) {
      of_node[layout.node_of(rank)] = of_label[labels[rank]];
      largest = std::max(largest, layout.ranks_on(layout.node_of(rank)).size());
    }
    std::vector<size_t> copies(labels.size());
    for (const Rank keeper : place_copies(layout, of_node)) ++copies[keeper];
    ASSERT_EQ(std::ranges::max(copies), (labels.size() - 1) / (labels.size() - largest));
  }
}

// Of a checkpoint with two parts, whose owners are the job's ranks 0 and 1.
Mark save(uint64_t number) { return {number, {number, 0, 2}, {{0, 1}}, {{0, 1}}}; }
HeldPart part(uint64_t number, Rank owner) { return {save(number).checkpoint, owner, owner, 8}; }

Choice choose_on_two(Census census) { return choose(std::move(census), std::array{1U, 7U}); }

TEST(CheckpointChoice, IsTheNewestAndGivesEachPartToItsOwnerOrAnHeir) {
  const Choice choice = choose_on_two(
      {{{save(1), save(2)}}, {{part(1, 0), part(1, 1), part(2, 0)}, {part(2, 1), part(3, 0)}}});
  EXPECT_EQ(choice.problem, "");
  ASSERT_EQ(choice.routes.size(), 2);
  EXPECT_EQ(choice.routes[0].label, part(2, 0));
  EXPECT_THAT(choice.routes[0].holders, ElementsAre(0));
  EXPECT_THAT(choice.routes[1].holders, ElementsAre(1));
  EXPECT_EQ(choice.routes[1].heir, 0);
}

TEST(CheckpointChoice, PassesOverOnlyASaveThatNobodyHasMarked) {
  Census census{{{save(1)}}, {{part(1, 0), part(2, 0)}, {part(1, 1)}}};
  EXPECT_EQ(choose_on_two(census).problem, "");
  EXPECT_EQ(choose_on_two(census).routes.at(0).label, part(1, 0));
  census.marks.add(save(2));
  EXPECT_THAT(choose_on_two(census).problem, HasSubstr("first that of rank 1"));
  EXPECT_EQ(choose_on_two(census).routes.at(0).label, part(1, 0));  // What is left.
}

TEST(CheckpointChoice, HeedsOnlyTheMarksOfItsOwnPlaces) {
  Census census{{{{5, {5, 2, 2}, {{2, 3}}, {{2, 3}}}}}, {{}, {}}};
  EXPECT_EQ(choose_on_two(census).problem, "");
  census.marks.all[0].places.push_back(7);
  EXPECT_THAT(choose_on_two(census).problem, HasSubstr("no rank here has a copy"));
  census.marks.add(save(1));
  EXPECT_THAT(choose_on_two(census).problem, HasSubstr("saved apart"));
}

TEST(CheckpointChoice, IsInDoubtBesideStraysOrADoubt) {
  const Census census{{{save(1)}}, {{part(1, 0)}, {part(1, 1)}}};
  const Marks with_a_doubt{{save(1), {9, {}, {{7, 8}}, {{7, 8}}}}};
  for (const Census& each : {Census{census.marks, census.parts, /*has_strays=*/true},
                             Census{with_a_doubt, census.parts}}) {
    EXPECT_THAT(choose_on_two(each).problem, HasSubstr("may have saved"));
    EXPECT_EQ(choose_on_two(each).routes.size(), 2);
  }
  EXPECT_THAT(choose_on_two({{}, {{}, {}}, /*has_strays=*/true}).problem, HasSubstr("may have"));
}

TEST(CheckpointChoice, LostRanksCouldHaveSavedOnlyWithAPlaceForCopiesAndLeaveToShrink) {
  using Numbers = std::vector<uint32_t>;
  const auto could = [](const Numbers& node_of, const Numbers& lost, bool needs_majority) {
    return could_save_after_a_shrink({lost}, node_of, needs_majority);
  };
  EXPECT_TRUE(could({0, 1, 2, 3}, {0, 2}, true));
  EXPECT_FALSE(could({0, 1, 2, 3}, {1, 3}, true));
  EXPECT_TRUE(could({0, 1, 2, 3}, {1, 3}, false));
  EXPECT_FALSE(could({0, 1, 2, 3}, {1}, false));
  EXPECT_FALSE(could({0, 0, 0, 1}, {0, 1, 2}, true));
  EXPECT_TRUE(could({0, 0, 0}, {0, 1}, true));
  EXPECT_FALSE(could({0, 0}, {0}, true));
}

}  // namespace
}  // namespace lc::runtime::checkpoints
