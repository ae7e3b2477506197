#include "protocol/random_jobs.hpp"

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;

TEST(Refetching, GivesTheExactSumWhateverTheArrivalsAndWhoeverRounds) {
  for (uint32_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    run_random_job(seed, {.decline_permille = seed % 3 * 30,
                          .sums_ahead = seed % 4 > 0,
                          .stragglers = seed % 2 > 0,
                          .packs = seed % 5 == 0,
                          .cancels = true});
  }
}

TEST(Refetching, AsksEachNodeOnceAndPausesTruncationOnlyIfFrequent) {
  constexpr uint32_t kNodes = 30;
  constexpr size_t kPieceElements = 64;
  constexpr size_t kCount = 32 * kPieceElements;
  for (const size_t pieces_in_doubt : {0, 1, 20}) {
    TestCluster cluster(std::vector<uint32_t>(kNodes, 2), 3);
    Inputs inputs(2 * kNodes, kCount, 1);
    for (size_t piece = 0; piece < pieces_in_doubt; ++piece)
      inputs.cancel(piece * kPieceElements, 3, 50);
    const Operation operation =
        plan_operation(sum_of(kCount), 0, cluster.layout(), kTinyPieces, Algorithm::kLatecomer);
    for (NodeId node = 0; node < kNodes; ++node)
      cluster.issue(node, 1, operation, inputs.by_rank, 0ms, 0ms);
    cluster.run();

    const auto is_request = [](const TestCluster::Sent& sent) {
      return std::holds_alternative<Refetch>(sent.message.topic);
    };
    EXPECT_EQ(std::ranges::count_if(cluster.sent(), is_request), pieces_in_doubt * (kNodes - 1));
    for (NodeId node = 0; node < kNodes; ++node) {
      EXPECT_EQ(cluster.result(node, 1), inputs.sum);
      EXPECT_EQ(cluster.truncation_resumes(node) > 1, pieces_in_doubt > 1);
    }
  }
}

}  // namespace
}  // namespace lc::protocol
