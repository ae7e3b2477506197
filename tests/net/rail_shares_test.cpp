#include "net/rail_shares.hpp"

#include <gtest/gtest.h>

namespace lc::net {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kPieceBytes = 64 * kKiB;

struct TwoRails : testing::Test {
  int pieces_on_second_of(int count) {
    int second = 0;
    for (int i = 0; i < count; ++i) second += shares.choose(kPieceBytes, leads);
    return second;
  }
  // As often as it takes to set the shares once.
  void time(Duration first, Duration second) {
    for (int i = 0; i < 8; ++i, now += 10ms) {
      for (const Rail rail : rails.own()) {
        if (shares.uses(rail) && shares.begin_timing(rail, now))
          shares.end_timing(rail, now + (rail == 0 ? first : second));
      }
    }
  }
  void run_train(Duration trip, uint32_t returned = RailShares::kTrainPackets) {
    now = shares.next_train();
    const Rail rail = shares.begin_train(now).value();
    for (uint32_t i = 0; i < returned; ++i) shares.handle_returned(rail, now, now + trip);
  }

  Rails rails{0, {{1, 2}, {3, 4}, {5, 0}}};
  RailShares shares{rails, 1};
  RailLeads leads{};
  Time now = 1h;
};

TEST_F(TwoRails, LikeOnesTakeTurns) {
  for (int i = 0; i < 10; ++i) {
    time(2ms, 3ms);
    EXPECT_EQ(pieces_on_second_of(2), 1);
  }
}

TEST_F(TwoRails, PeersThatGetOnePieceEachShareBoth) {
  std::vector<RailShares> peers(10, shares);
  int second = 0;
  for (RailShares& peer : peers) second += peer.choose(kPieceBytes, leads);
  EXPECT_EQ(second, 5);
}

TEST_F(TwoRails, APeerWithOneCardGetsAllThere) {
  shares = {rails, 2};
  EXPECT_EQ(pieces_on_second_of(10), 0);
}

TEST_F(TwoRails, ASlowerOneGetsLessUntilItRecovers) {
  time(1ms, 7ms);
  EXPECT_NEAR(pieces_on_second_of(300), 100, 5);
  for (int i = 0; i < 10; ++i) time(1ms, 1ms);
  EXPECT_NEAR(pieces_on_second_of(300), 150, 3);
}

TEST_F(TwoRails, AMuchSlowerOneGetsNothingUntilAWholeTrainIsQuick) {
  for (int i = 0; i < 4; ++i) time(1ms, 9ms);
  run_train(9ms);
  run_train(1ms, RailShares::kTrainPackets - 1);
  EXPECT_EQ(pieces_on_second_of(100), 0);
  run_train(1ms);
  EXPECT_NEAR(pieces_on_second_of(100), 50, 2);
}

TEST_F(TwoRails, AnOverdueBodyCountsOnlyIfThePeerRunsAndTheOtherRailIsQuicker) {
  shares.begin_timing(0, now);
  shares.begin_timing(1, now);
  EXPECT_FALSE(shares.is_any_overdue(now + 1s));
  shares.end_timing(0, now + 1ms);
  EXPECT_TRUE(shares.is_any_overdue(now + 1s));
  shares.handle_pong(now + 1s, now + 2s);
  EXPECT_TRUE(shares.uses(1));
  shares.handle_pong(now + 2s, now + 2001ms);
  EXPECT_FALSE(shares.uses(1));
}

TEST_F(TwoRails, FollowThePeersMovesAndKeepOne) {
  shares.handle_move(1, 1, 0, now);
  EXPECT_EQ(shares.stand_in_for(1), 0);
  shares.handle_move(0, 0, 1, now);
  EXPECT_EQ(shares.stand_in_for(0), 1);
  shares.handle_move(0, 1, 0, now);
  EXPECT_EQ(pieces_on_second_of(10), 5);
}

TEST_F(TwoRails, OneThatKeepsFailingRestsEverLonger) {
  for (const Duration rest : {500ms, 1000ms, 2000ms}) {
    shares.handle_move(1, 1, 0, now);
    EXPECT_EQ(shares.next_train() - now, rest);
    run_train(1ms);
  }
}

}  // namespace
}  // namespace lc::net
