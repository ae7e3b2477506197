#include "bootstrap/stock.hpp"

#include <gtest/gtest.h>

namespace lc::bootstrap {
namespace {

Stock holding(uint64_t number, const RankSet& savers, std::initializer_list<uint32_t> parts) {
  const CheckpointId id{number, savers[0], static_cast<uint32_t>(savers.size())};
  Stock stock{.marks = {{{number, id, savers, savers, 2}}}};
  for (const uint32_t part : parts) stock.parts.push_back({id, part});
  return stock;
}

const RankSet kThree{{0, 1, 2}};

TEST(Stock, KeepsACheckpointOnlyWithACopyOfEveryPart) {
  EXPECT_TRUE(keeps_checkpoints(holding(1, kThree, {2, 0, 1, 0}), 2));
  EXPECT_FALSE(keeps_checkpoints(holding(1, kThree, {2, 0, 0}), 1));
}

TEST(Stock, AnOlderCheckpointDoesNotStandInForANewerOne) {
  Stock stock = holding(1, kThree, {0, 1, 2});
  stock.add(holding(2, kThree, {0, 1}));
  EXPECT_FALSE(keeps_checkpoints(stock, 1));
}

TEST(Stock, NorDoesThatOfAnotherSplit) {
  Stock stock = holding(9, {{0, 1}}, {0, 1});
  stock.add(holding(1, {{2, 3}}, {}));
  EXPECT_FALSE(keeps_checkpoints(stock, 1));
}

TEST(Stock, ASaveThatNobodyHasMarkedIsNotMissed) {
  Stock stock = holding(1, kThree, {0, 1, 2});
  stock.add({.parts = holding(2, kThree, {0, 1}).parts});
  EXPECT_TRUE(keeps_checkpoints(stock, 1));
}

TEST(Stock, AStaleCheckpointMattersOnlyIfThoseWhoHaveNotMovedOnCouldHaveItWhole) {
  Stock stock = holding(1, {{0, 1, 2, 3}}, {0, 3});
  stock.add(holding(2, {{1, 3}}, {0, 1}));
  stock.ranks = {0, 1, 2};
  EXPECT_TRUE(keeps_checkpoints(stock, 1));
  stock.ranks = {0, 1, 3};
  EXPECT_FALSE(keeps_checkpoints(stock, 1));

  Stock helpers = holding(1, {{0, 1, 2, 3, 4, 5}}, {1, 3, 5});
  helpers.add(holding(2, {{0, 2, 4}}, {0, 1, 2}));
  helpers.ranks = {0, 1, 2, 3};
  EXPECT_TRUE(keeps_checkpoints(helpers, 1));
}

TEST(Stock, HoldingNothingWillDoOnlyIfNobodyHasSaved) {
  EXPECT_TRUE(keeps_checkpoints({}, 2));
  EXPECT_FALSE(keeps_checkpoints(holding(1, kThree, {}), 1));
}

TEST(Stock, SeveralNodesMayHoldTheCheckpointOfASubgroup) {
  EXPECT_TRUE(keeps_checkpoints({.marks = {.fewest_nodes = 2}}, 1));
  EXPECT_FALSE(keeps_checkpoints({.marks = {.fewest_nodes = 2}}, 2));
  const Marks halves{.subgroups = {{2, {{0, 1}}}, {2, {{2, 3}}}}};
  EXPECT_TRUE(keeps_checkpoints({.ranks = {0, 2}, .marks = halves}, 2));
  EXPECT_FALSE(keeps_checkpoints({.ranks = {0, 1}, .marks = halves}, 2));
}

}  // namespace
}  // namespace lc::bootstrap
