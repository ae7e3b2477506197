// A late node that makes itself the straggler within an operation.

#include "protocol/random_jobs.hpp"

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;
using Sent = TestCluster::Sent;
using Word = Standing::Word;

TEST(AnyArrivals, CountEveryRankOnceWhoeverClaims) {
  for (uint32_t seed = 0; seed < 600 && !HasFailure(); ++seed) {
    run_random_job(seed, {.decline_permille = seed % 3 * 60,
                          .sums_ahead = seed % 4 > 0,
                          .claims = true,
                          .packs = seed % 5 == 0,
                          .cancels = seed % 7 == 0});
  }
}

// Eight nodes of three ranks in one row, with eight rounds of pieces.
class Claims : public testing::Test {
 protected:
  struct Late {
    NodeId node;
    Time arrival;
  };

  // The other nodes arrive just after the late ones have asked.
  void run(const std::vector<Late>& late, Time others = 500us) {
    operation_ = plan_operation(sum_of(kCount), 0, cluster_.layout(), kTinyPieces);
    cluster_.let_only_one_rank_be_late();
    for (NodeId node = 0; node < kNodes; ++node) {
      const auto own = std::ranges::find(late, node, &Late::node);
      const bool is_late = own != late.end();
      cluster_.issue(node, 1, operation_, inputs_.by_rank, is_late ? 0ms : others,
                     is_late ? own->arrival : others);
    }
    cluster_.run();
    for (NodeId node = 0; node < kNodes; ++node) {
      ASSERT_EQ(cluster_.committed(node), 1);
      ASSERT_EQ(cluster_.result(node, 1), inputs_.sum);
    }
  }

  template <typename Topic>
  size_t count(NodeId Sent::*end, NodeId node, Time since = 0ms) const {
    return std::ranges::count_if(cluster_.sent(), [&](const Sent& some) {
      return some.*end == node && some.at >= since &&
             std::holds_alternative<Topic>(some.message.topic);
    });
  }
  std::set<NodeId> who_said(Word word) const {
    std::set<NodeId> nodes;
    for (const Sent& some : cluster_.sent()) {
      const auto* standing = std::get_if<Standing>(&some.message.topic);
      if (standing && standing->word == word) nodes.insert(some.from);
    }
    return nodes;
  }

  static constexpr uint32_t kNodes = 8;
  static constexpr size_t kCount = size_t{64} * 64;
  static constexpr Time kLate = 10ms;
  TestCluster cluster_{std::vector<uint32_t>(kNodes, 3), 7, {.patience = Patience{100us, 2ms}}};
  Inputs inputs_{3 * kNodes, kCount, 1};
  Operation operation_;
};

TEST_F(Claims, LeaveTheLateNodeOneVectorToSendAndNothingToReceive) {
  run({{5, kLate}});
  EXPECT_EQ(who_said(Word::kClaim), std::set<NodeId>{5});
  EXPECT_EQ(count<Contribution>(&Sent::to, 5), operation_.piece_count());
  EXPECT_EQ(count<Contribution>(&Sent::to, 5, kLate), 0);
  EXPECT_EQ(count<Contribution>(&Sent::from, 5), 0);
  EXPECT_EQ(count<Result>(&Sent::from, 5), operation_.piece_count());
  EXPECT_EQ(count<Result>(&Sent::to, 5), 0);
}

TEST_F(Claims, KeepThePiecesThatWereSentBeforeAndPassNoAddendOn) {
  run({{5, kLate}}, /*others=*/0ms);
  EXPECT_EQ(who_said(Word::kClaim), std::set<NodeId>{5});
  EXPECT_EQ(count<Contribution>(&Sent::from, 5), 0);
  EXPECT_EQ(count<Result>(&Sent::from, 5), operation_.piece_count());
  EXPECT_EQ(count<Result>(&Sent::to, 5), 0);
}

TEST_F(Claims, FallToTheLastOfTwoLateNodes) {
  run({{2, kLate}, {5, 1ms}});
  EXPECT_EQ(who_said(Word::kWithdraw), std::set<NodeId>{5});
  EXPECT_EQ(who_said(Word::kClaim), std::set<NodeId>{2});
}

TEST_F(Claims, GiveWayToSumsAheadIfBothStayLate) {
  run({{2, kLate}, {5, kLate}});
  EXPECT_EQ(who_said(Word::kWithdraw), (std::set<NodeId>{2, 5}));
  EXPECT_TRUE(who_said(Word::kClaim).empty());
  for (const NodeId node : {2, 5})
    EXPECT_GT(count<Contribution>(&Sent::from, node),
              count<Contribution>(&Sent::from, node, kLate));
}

TEST_F(Claims, CostNoMessageIfNobodyIsLate) {
  run({});
  for (NodeId node = 0; node < kNodes; ++node) EXPECT_EQ(count<Standing>(&Sent::from, node), 0);
}

}  // namespace
}  // namespace lc::protocol
