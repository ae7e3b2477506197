#include "bootstrap/stock.hpp"

#include <gtest/gtest.h>

#include "bootstrap/strikes.hpp"

namespace lc::bootstrap {
namespace {

// Of an attempt with three parts.
Stock holding(uint64_t number, std::initializer_list<uint32_t> parts) {
  Stock stock{.knows_of_a_checkpoint = true};
  for (const uint32_t part : parts) stock.parts.push_back({number, 100 + number, 3, part});
  return stock;
}

TEST(Stock, KeepsACheckpointOnlyWithACopyOfEveryPart) {
  EXPECT_TRUE(keeps_checkpoints(holding(1, {2, 0, 1, 0}), 2));
  EXPECT_FALSE(keeps_checkpoints(holding(1, {2, 0, 0}), 1));
}

TEST(Stock, AnOlderCheckpointDoesNotStandInForANewerOne) {
  Stock stock = holding(1, {0, 1, 2});
  stock.add(holding(2, {0, 1}));
  EXPECT_FALSE(keeps_checkpoints(stock, 1));
}

TEST(Stock, ASaveThatSomeRankRefutesIsNotMissed) {
  Stock stock = holding(1, {0, 1, 2});
  stock.add(holding(2, {0, 1}));
  stock.add({.parts = {{2, 102}}});
  EXPECT_TRUE(keeps_checkpoints(stock, 1));
}

TEST(Stock, HoldingNothingWillDoOnlyIfNobodyHasSaved) {
  EXPECT_TRUE(keeps_checkpoints({}, 2));
  EXPECT_FALSE(keeps_checkpoints(holding(1, {}), 1));
}

TEST(Stock, SeveralNodesMayHoldTheCheckpointOfASubgroup) {
  EXPECT_TRUE(keeps_checkpoints({.knows_of_subgroups = true}, 1));
  EXPECT_FALSE(keeps_checkpoints({.knows_of_subgroups = true}, 2));
}

TEST(Strikes, MakeSickOnlyOneLauncherThatHasThreeInAnHour) {
  using namespace std::chrono_literals;
  Strikes strikes;
  EXPECT_FALSE(strikes.add(2, 0, 1, 10min));
  EXPECT_FALSE(strikes.add(2, 0, 2, 60min));
  EXPECT_FALSE(strikes.add(2, 0, 2, 61min));
  EXPECT_FALSE(strikes.add(2, 0, 3, 80min));
  EXPECT_EQ(strikes.sick_member(3, 0min), 0U);
  EXPECT_TRUE(strikes.add(2, 0, 4, 90min));
  EXPECT_EQ(strikes.sick_member(4, 90min), 2U);
  EXPECT_EQ(strikes.sick_member(4, 91min), 0U);
  EXPECT_EQ(strikes.sick_member(5, 0min), 0U);
  EXPECT_FALSE(strikes.add(2, 0, 5, 92min));
  EXPECT_FALSE(strikes.add(2, 0, 6, 93min));
  EXPECT_FALSE(strikes.add(2, 77, 7, 94min));
}

}  // namespace
}  // namespace lc::bootstrap
