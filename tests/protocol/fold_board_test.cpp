#include "protocol/schedule/fold_board.hpp"

#include <gtest/gtest.h>

#include <array>
#include <vector>

namespace lc::protocol {
namespace {

class EightRanks : public testing::Test {
 protected:
  FoldBoard::Counters counters_{};
  std::array<FoldBoard::Cell, 2> cells_{};
  FoldBoard board_{counters_, cells_, 8};
  uint32_t scan_ = 0;
};

class ManyRanks : public testing::Test {
 protected:
  static constexpr uint32_t kPieces = FoldBoard::kMostAtOnce + 2;

  FoldBoard::Counters counters_{};
  std::array<FoldBoard::Cell, kPieces> cells_{};
  FoldBoard board_{counters_, cells_, 128};
  uint32_t scan_ = 0;
};

TEST_F(ManyRanks, AFinalFoldWaitsForAnEarlierOne) {
  std::vector<Fold> running;
  while (const auto fold = board_.claim_final(kPieces)) running.push_back(*fold);
  ASSERT_EQ(running.size(), FoldBoard::kMostAtOnce);
  board_.publish(running[1], 100);
  EXPECT_FALSE(board_.claim_final(kPieces));
  board_.publish(running[0], 100);
  EXPECT_EQ(board_.claim_final(kPieces).value().position, kPieces - 2);
  EXPECT_EQ(board_.claim_final(kPieces).value().position, kPieces - 1);
}

TEST_F(ManyRanks, AnEarlyFoldThatHasToWaitKeepsItsPlace) {
  std::vector<Fold> running;
  while (const auto fold = board_.claim_early(127, scan_)) running.push_back(*fold);
  ASSERT_EQ(running.size(), FoldBoard::kMostAtOnce);
  board_.publish(running[0], 100);
  EXPECT_EQ(board_.claim_early(127, scan_).value().position, kPieces - 2);
}

TEST_F(ManyRanks, APieceThatNeedsNoFinalFoldHoldsNoneBack) {
  for (uint32_t position = 0; position < 2; ++position) {
    board_.publish(board_.claim_early(127, scan_).value(), 100);
    ASSERT_TRUE(board_.take_ahead(position));
  }
  uint32_t folds = 0;
  while (board_.claim_final(kPieces, /*skip_ahead=*/true)) ++folds;
  EXPECT_EQ(folds, kPieces - 2);
}

TEST_F(EightRanks, FewEarlyRanksAreNotWorthAFold) { EXPECT_FALSE(board_.claim_early(3, scan_)); }

TEST_F(EightRanks, TheLateInputMeetsAFinishedSum) {
  const Fold early = board_.claim_early(7, scan_).value();
  EXPECT_FALSE(board_.publish(early, 100));
  const Fold last = board_.claim_final(1).value();
  EXPECT_EQ(last.before.inputs, 7);
  EXPECT_EQ(last.before.bytes, 100);
  EXPECT_NE(last.output_side(), early.output_side());
  EXPECT_FALSE(board_.claim_final(1)) << "the second piece is not there yet";
}

TEST_F(EightRanks, OnlyTheSumOfAllButOneGoesAheadAndOnlyOnce) {
  board_.publish(board_.claim_early(6, scan_).value(), 100);
  EXPECT_FALSE(board_.take_ahead(0));
  scan_ = 0;
  const Fold early = board_.claim_early(7, scan_).value();
  EXPECT_FALSE(board_.take_ahead(0));
  board_.publish(early, 110);
  const FoldedPiece sent = board_.take_ahead(0).value();
  EXPECT_FALSE(board_.take_ahead(0));
  const Fold last = board_.claim_final(2).value();
  EXPECT_TRUE(last.before.ahead);
  EXPECT_NE(last.output_side(), sent.side);
  EXPECT_FALSE(board_.claim_final(2)->before.ahead);
}

TEST_F(EightRanks, APieceThatWentAheadCanDoWithoutAFinalFold) {
  board_.publish(board_.claim_early(7, scan_).value(), 110);
  ASSERT_TRUE(board_.take_ahead(0));
  EXPECT_EQ(board_.claim_final(2, /*skip_ahead=*/true).value().position, 1);
  EXPECT_FALSE(board_.claim_final(2, /*skip_ahead=*/true));
}

TEST_F(EightRanks, AFinalFoldIsLeftToTheRankThatHoldsThePiece) {
  const Fold early = board_.claim_early(7, scan_).value();
  const Fold other = board_.claim_final(2).value();
  EXPECT_EQ(other.position, 1);
  EXPECT_FALSE(board_.publish(other, 8));
  EXPECT_FALSE(board_.all_finished());

  const Fold handed = board_.publish(early, 100).value();
  EXPECT_TRUE(handed.final);
  EXPECT_FALSE(board_.publish(handed, 8));
  EXPECT_TRUE(board_.all_finished());
}

}  // namespace
}  // namespace lc::protocol
