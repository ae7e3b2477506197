// A late rank that joins at the root, and a straggler that is the root.

#include "protocol/random_jobs.hpp"
#include "protocol/schedule/grid.hpp"

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;
using Sent = TestCluster::Sent;

constexpr Time kLate = 10ms;

TEST(AnyArrivals, CountEveryRankOnceWithSumsAhead) {
  for (uint32_t seed = 0; seed < 200 && !HasFailure(); ++seed)
    run_random_job(seed, {.decline_permille = seed % 2 * 30, .sums_ahead = true});
}

TEST(AnyArrivals, CountEveryRankOnceWhoeverIsTakenForTheStraggler) {
  for (uint32_t seed = 0; seed < 300 && !HasFailure(); ++seed)
    run_random_job(
        seed, {.decline_permille = seed % 3 * 30, .sums_ahead = seed % 4 > 0, .stragglers = true});
}

// 64 nodes of three ranks in rows of eight, with eight rounds of pieces.
class LateRanks : public testing::Test {
 protected:
  void run(const std::vector<NodeId>& late, std::optional<NodeId> straggler = {}) {
    Stragglers stragglers{};
    stragglers.set(size_class(kCount * sizeof(double)), straggler);
    operation_ = plan_operation(sum_of(kCount), 0, cluster_.layout(), kTinyPieces,
                                Algorithm::kLatecomer, {}, stragglers);
    if (!whole_nodes_) cluster_.let_only_one_rank_be_late();
    for (NodeId node = 0; node < kNodes; ++node) {
      const Time arrival = std::ranges::count(late, node) > 0 ? kLate
                           : node == second_last_             ? kLate / 2
                                                              : 0ms;
      cluster_.issue(node, 1, operation_, inputs_.by_rank, 0ms, arrival);
    }
    cluster_.run();
    for (NodeId node = 0; node < kNodes; ++node) {
      ASSERT_EQ(cluster_.committed(node), 1);
      ASSERT_EQ(cluster_.result(node, 1), inputs_.sum);
    }
  }

  template <typename Topic>
  std::vector<Sent> sent(Time since = 0ms) const {
    std::vector<Sent> all = cluster_.sent();
    std::erase_if(all, [&](const Sent& some) {
      return some.at < since || !std::holds_alternative<Topic>(some.message.topic);
    });
    return all;
  }

  static constexpr uint32_t kNodes = 64;
  static constexpr size_t kCount = size_t{64} * 64;
  TestCluster cluster_{std::vector<uint32_t>(kNodes, 3), 7};
  Inputs inputs_{3 * kNodes, kCount, 1};
  Operation operation_;
  std::optional<NodeId> second_last_;
  bool whole_nodes_ = false;
};

TEST_F(LateRanks, AloneInTheirRowsAreRelayedToTheRootsUnsummed) {
  run({13, 42});
  const Grid grid(kNodes, operation_.plan);
  size_t relayed = 0;
  for (const Sent& some : sent<Contribution>(kLate)) {
    const auto& part = std::get<Contribution>(some.message.topic);
    const NodeId owner = grid.owner(grid.row_of(some.from), part.piece);
    EXPECT_TRUE(part.raw && some.to == (some.from == owner ? grid.root(part.piece) : owner));
    relayed += some.from == owner;
  }
  size_t rooted_elsewhere = 0;
  for (uint32_t piece = 0; piece < operation_.piece_count(); ++piece) {
    for (const NodeId late : {13, 42})
      rooted_elsewhere += grid.row_of(grid.root(piece)) != grid.row_of(late);
  }
  EXPECT_EQ(relayed, rooted_elsewhere);
}

TEST_F(LateRanks, AlsoWhenAnotherOfTheRowComesAfterTheSumsHaveGoneAhead) {
  second_last_ = 12;
  run({13});
  ASSERT_FALSE(sent<Contribution>(kLate).empty());
  for (const Sent& some : sent<Contribution>(kLate))
    EXPECT_EQ(std::get<Contribution>(some.message.topic).ranks, 1);
}

TEST_F(LateRanks, AlsoWhenTheyAreAWholeNode) {
  whole_nodes_ = true;
  run({13});
  const Grid grid(kNodes, operation_.plan);
  ASSERT_FALSE(sent<Contribution>(kLate).empty());
  for (const Sent& some : sent<Contribution>(kLate)) {
    // It has yet to sum the pieces that it owns.
    const auto& part = std::get<Contribution>(some.message.topic);
    EXPECT_TRUE(part.ranks == 3 || grid.owner(grid.row_of(13), part.piece) == 13);
  }
}

TEST_F(LateRanks, InOneRowDoNotSwampTheRoots) {
  run({8, 9, 10});
  for (const Sent& some : sent<Contribution>())
    EXPECT_EQ(std::get<Contribution>(some.message.topic).direct_ranks, 0);
}

TEST_F(LateRanks, AStragglerHasEverythingBeforeItComes) {
  run({13}, 13);
  EXPECT_TRUE(sent<Contribution>(kLate).empty());
  const auto count = [](const std::vector<Sent>& all, NodeId Sent::*end) {
    return std::ranges::count(all, 13U, end);
  };
  EXPECT_EQ(count(sent<Contribution>(), &Sent::to), operation_.piece_count());
  EXPECT_EQ(count(sent<Contribution>(), &Sent::from), 0);
  EXPECT_EQ(count(sent<Result>(), &Sent::from), operation_.piece_count());
  EXPECT_EQ(count(sent<Result>(), &Sent::to), 0);
}

TEST_F(LateRanks, AStragglerThatIsOnTimeWaitsForTheOneWhoIsNot) { run({14}, 13); }

// The commit would not wait for any other piece, which could then land in the next result. A
// substitute would get such pieces, if these calls had substitutes.
TEST(ALateNode, SendsAPieceOfAResultOnlyToThoseWhoNeedItOrPassItOn) {
  constexpr uint32_t kNodes = 24;
  constexpr uint32_t kBlock = 128;
  const Inputs inputs(kNodes, kNodes * kBlock, 1);
  for (const Call& call :
       {sum_of(kNodes * kBlock, Kind::kReduce), sum_of(kBlock, Kind::kReduceScatter)}) {
    TestCluster cluster(std::vector<uint32_t>(kNodes, 1), 7);
    const Operation operation = plan_operation(call, 0, cluster.layout(), kTinyPieces);
    for (NodeId node = 0; node < kNodes; ++node)
      cluster.issue(node, 1, operation, inputs.by_rank, 0ms, node == 0 ? kLate : 0ms);
    cluster.run();
    ASSERT_EQ(cluster.committed(0), 1);

    std::set<std::pair<NodeId, uint32_t>> unused;
    for (const Sent& some : cluster.sent()) {
      const auto* result = std::get_if<Result>(&some.message.topic);
      if (!result) continue;
      unused.erase({some.from, result->piece});
      if (!operation.sinks(result->piece, cluster.layout()).contains(some.to))
        unused.emplace(some.to, result->piece);
    }
    EXPECT_EQ(unused.size(), 0) << describe(call);
  }
}

TEST(AStraggler, KnowsASmallSumAsItArrives) {
  // A leader at the top, one below it, and a node that leads nobody.
  for (const uint16_t straggler : {0, 16, 20, 63}) {
    TestCluster cluster(std::vector<uint32_t>(64, 2), 7);
    const Inputs inputs(128, 3, 1);
    Operation operation = plan_operation(sum_of(3), 0, cluster.layout(), kTinyPieces);
    operation.plan.straggler = straggler;
    for (NodeId node = 0; node < 64; ++node)
      cluster.issue(node, 1, operation, inputs.by_rank, 0ms, node == straggler ? kLate : 0ms);
    cluster.run(kLate - 1ns);
    EXPECT_FALSE(cluster.ledger(straggler).early_result(1));
    cluster.run(kLate);
    EXPECT_EQ(cluster.committed(straggler), 0);
    const std::optional<ByteView> early = cluster.ledger(straggler).early_result(1);
    EXPECT_TRUE(early && std::ranges::equal(*early, inputs.sum)) << straggler;
  }
}

}  // namespace
}  // namespace lc::protocol
