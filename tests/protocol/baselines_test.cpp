#include <gmock/gmock.h>

#include <bit>
#include <numeric>

#include "baselines/baselines.hpp"
#include "protocol/schedule/grid.hpp"
#include "protocol/test_cluster.hpp"

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;
using testing::Each;

constexpr size_t kPieceElements = 64;
constexpr Tuning kTuning{.piece_bytes = kPieceElements * sizeof(double)};

struct Outcome {
  std::vector<Bytes> results;  // All three by node.
  std::vector<uint64_t> pieces_sent;
  std::vector<uint64_t> pieces_received;
};

// Fractions, so that the order of the additions shows in the result.
std::vector<Bytes> fractions(uint32_t ranks, size_t count) {
  std::mt19937_64 random(1);
  std::vector<Bytes> inputs;
  for (Rank rank = 0; rank < ranks; ++rank) {
    std::vector<double> values(count);
    for (double& value : values) value = std::normal_distribution()(random);
    const ByteView view = std::as_bytes(std::span(values));
    inputs.emplace_back(view.begin(), view.end());
  }
  return inputs;
}

Outcome allreduce(Algorithm algorithm, uint32_t nodes, size_t count, uint64_t seed = 1) {
  TestCluster cluster(std::vector<uint32_t>(nodes, 1), seed, {algorithm});
  const std::vector<Bytes> inputs = fractions(nodes, count);
  const Call call{count, 0, Kind::kAllreduce, LC_FLOAT64, LC_SUM};
  const Operation operation = plan_operation(call, 0, cluster.layout(), kTuning, algorithm);
  for (NodeId node = 0; node < nodes; ++node) cluster.issue(node, 1, operation, inputs, 0s, 0s);
  cluster.run();

  Outcome outcome{{}, std::vector<uint64_t>(nodes), std::vector<uint64_t>(nodes)};
  for (const TestCluster::Sent& sent : cluster.sent()) {
    const uint64_t bytes = sent.message.payload ? sent.message.payload->bytes : 0;
    EXPECT_EQ(bytes, std::min(count, kPieceElements) * sizeof(double));
    ++outcome.pieces_sent[sent.from];
    ++outcome.pieces_received[sent.to];
  }
  EXPECT_EQ(outcome.pieces_sent, outcome.pieces_received);
  for (NodeId node = 0; node < nodes; ++node) outcome.results.push_back(cluster.result(node, 1));
  return outcome;
}

std::vector<uint64_t> pieces_sent(Algorithm algorithm, uint32_t nodes, uint32_t pieces) {
  return allreduce(algorithm, nodes, pieces * kPieceElements).pieces_sent;
}

TEST(Binomial, SendsTheVectorOnceEachWayAlongEveryEdge) {
  for (const uint32_t nodes : {2, 7, 16, 21}) {
    const std::vector<uint64_t> sent = pieces_sent(baselines::kBinomial, nodes, 8);
    EXPECT_EQ(sent[0], 8 * std::bit_width(nodes - 1));
    EXPECT_EQ(std::accumulate(sent.begin(), sent.end(), uint64_t{0}), 8 * 2 * (nodes - 1));
  }
}

TEST(Doubling, SendsTheVectorOnceInEachRound) {
  EXPECT_THAT(pieces_sent(baselines::kDoubling, 32, 8), Each(8 * 5));
  EXPECT_THAT(allreduce(baselines::kDoubling, 32, 1).pieces_sent, Each(5));
}

TEST(Doubling, MatesShareTheirCornersWork) {
  EXPECT_THAT(pieces_sent(baselines::kDoubling, 6, 8),
              testing::ElementsAre(16, 16, 16, 16, 16, 16));
  EXPECT_THAT(pieces_sent(baselines::kDoubling, 9, 8),
              testing::ElementsAre(20, 20, 24, 24, 24, 24, 24, 24, 24));
}

TEST(Halving, SendsTwiceTheVectorLessItsOwnShare) {
  EXPECT_THAT(pieces_sent(baselines::kHalving, 16, 64), Each(2 * (64 - 64 / 16)));
}

TEST(Halving, NeverSendsTwoWholeVectorsWhateverTheNodeCount) {
  for (uint32_t nodes = 2; nodes < 32; ++nodes) {
    EXPECT_THAT(pieces_sent(baselines::kHalving, nodes, 32), Each(testing::Lt(2 * 32))) << nodes;
  }
}

TEST(Halving, SwapsOnceItIsDownToOnePiece) {
  EXPECT_THAT(pieces_sent(baselines::kHalving, 64, 8), Each(2 * (8 - 1) + (6 - 3)));
  EXPECT_THAT(allreduce(baselines::kHalving, 64, 1).pieces_sent, Each(6));
}

TEST(GridAgreed, HasTheLibrarysBitsAndCommitButNoneOfItsAnnouncements) {
  const auto run = [](Algorithm algorithm) {
    auto cluster = std::make_unique<TestCluster>(std::vector<uint32_t>(8, 1), 1,
                                                 Participant::Options{algorithm});
    const std::vector<Bytes> inputs = fractions(8, 16 * kPieceElements);
    const Call call{16 * kPieceElements, 0, Kind::kAllreduce, LC_FLOAT64, LC_SUM};
    const Operation operation = plan_operation(call, 0, cluster->layout(), kTuning, algorithm);
    for (NodeId node = 0; node < 8; ++node) cluster->issue(node, 1, operation, inputs, 0s, 0s);
    cluster->run();
    return cluster;
  };
  const auto agreed = run(baselines::kGridAgreed);
  EXPECT_EQ(agreed->result(3, 1), run(Algorithm::kLatecomer)->result(3, 1));
  EXPECT_NE(agreed->result(3, 1), run(baselines::kGrid)->result(3, 1));
  size_t of_agreement = 0;
  for (const TestCluster::Sent& sent : agreed->sent()) {
    of_agreement += Agreement::handles(sent.message);
  }
  EXPECT_GT(of_agreement, 0);
}

TEST(FixedGrid, EndsBeforeItsSendsHaveLeftAndKeepsTheirMemoryUntilThen) {
  TestCluster cluster(std::vector<uint32_t>(8, 1), 1, {baselines::kGrid});
  const std::vector<Bytes> inputs = fractions(8, kPieceElements);
  const Call call{kPieceElements, 0, Kind::kAllreduce, LC_FLOAT64, LC_SUM};
  const Operation operation = plan_operation(call, 0, cluster.layout(), kTuning, baselines::kGrid);
  for (NodeId node = 0; node < 8; ++node) cluster.issue(node, 1, operation, inputs, 0s, 0s);

  // Node 0 owns the only piece, and a send has left when it arrives.
  bool ended_first = false;
  for (Time now = 0us; now < 1ms; now += 1us) {
    cluster.run(now);
    uint32_t ended = 0;
    for (NodeId node = 0; node < 8; ++node) ended += cluster.committed(node);
    ended_first |= ended == 1 && cluster.committed(0) == 1;
    ASSERT_EQ(cluster.reusable(0), ended == 8 ? 1 : 0);
  }
  EXPECT_TRUE(ended_first);
}

class FixedBaseline : public testing::TestWithParam<Algorithm> {};

TEST_P(FixedBaseline, GivesTheSameBitsOnEveryNodeWhateverTheDelays) {
  const Bytes first = allreduce(GetParam(), 27, 8 * kPieceElements, 1).results[0];
  for (uint64_t seed = 1; seed < 10; ++seed) {
    EXPECT_THAT(allreduce(GetParam(), 27, 8 * kPieceElements, seed).results, Each(first));
  }
}

TEST_P(FixedBaseline, OrdersEveryPieceOnce) {
  for (uint32_t pieces = 1; pieces < 70; ++pieces) {
    const Operation operation{
        {pieces * 64ULL, 0, Kind::kAllreduce, LC_FLOAT64, LC_SUM}, 0, pieces * 64, {64}};
    for (NodeId node = 0; node < 21; ++node) {
      const PieceOrder order(operation, 21, node, GetParam());
      std::vector<int> seen(pieces);
      for (uint32_t position = 0; position < pieces; ++position)
        ++seen.at(order.piece_at(position));
      ASSERT_THAT(seen, Each(1));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Algorithms, FixedBaseline,
                         testing::Values(baselines::kBinomial, baselines::kDoubling,
                                         baselines::kHalving));

}  // namespace
}  // namespace lc::protocol
