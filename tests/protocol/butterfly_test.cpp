#include "protocol/random_jobs.hpp"

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;

constexpr Tuning kButterfly{.piece_bytes = 512, .butterfly = true};
constexpr Tuning kInSlices{.piece_bytes = 512, .butterfly = true, .hop_bytes = 300};

TEST(Butterfly, CountsEveryRankOnceWhateverTheNodesAndArrivals) {
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    run_random_job(seed, {.sums_ahead = seed % 2 == 0,
                          .stragglers = seed % 7 == 0,
                          .packs = seed % 3 == 0,
                          .cancels = seed % 5 == 0,
                          .butterfly = true});
  }
}

TEST(Butterfly, AndAlsoInSlices) {
  for (uint32_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    run_random_job(seed, {.packs = seed % 3 == 0,
                          .cancels = seed % 5 == 0,
                          .butterfly = true,
                          .hop_bytes = seed % 4 * 1000});
  }
}

struct ButterflyJob {
  explicit ButterflyJob(uint32_t nodes, const Tuning& tuning = kButterfly)
      : cluster(std::vector<uint32_t>(nodes, 1), nodes), inputs(nodes, 200, nodes) {
    for (NodeId node = 0; node < nodes; ++node) {
      cluster.issue(node, 1, plan_operation(sum_of(200), 0, cluster.layout(), tuning),
                    inputs.by_rank, 0us, 0us);
    }
  }

  TestCluster cluster;
  Inputs inputs;
};

TEST(Butterfly, ANodeSendsOnePayloadForEachDoublingAndNoResult) {
  ButterflyJob job(16);
  job.cluster.run();
  std::vector<uint32_t> payloads(16);
  for (const TestCluster::Sent& sent : job.cluster.sent()) {
    payloads[sent.from] += sent.message.payload != nullptr;
    EXPECT_FALSE(std::holds_alternative<Result>(sent.message.topic));
  }
  EXPECT_EQ(payloads, std::vector<uint32_t>(16, 4));
  EXPECT_EQ(job.cluster.result(15, 1), job.inputs.sum);
}

TEST(Butterfly, ScattersOnlyWhileThatSavesMoreBytesThanAHopCosts) {
  EXPECT_EQ(butterfly_slices(16 * kKiB, 8, {}), 1);
  EXPECT_EQ(butterfly_slices(kMiB, 8, {}), 4);
  EXPECT_EQ(butterfly_slices(kMiB, 18, {}), 6);
  EXPECT_EQ(butterfly_slices(kMiB, 2, {}), 1);
  EXPECT_EQ(butterfly_slices(kMiB, 7, {}), 1);
  EXPECT_EQ(butterfly_slices(kMiB, 1024, {.hop_bytes = 0}), 128);
}

TEST(Butterfly, InSlicesANodeSendsLessThanTwiceTheVector) {
  ButterflyJob job(8, kInSlices);
  job.cluster.run();
  std::vector<uint32_t> quarters(8);
  for (const TestCluster::Sent& sent : job.cluster.sent()) {
    ASSERT_EQ(sent.message.operation.piece_count(), 4);
    quarters[sent.from] += sent.message.payload != nullptr;
  }
  EXPECT_EQ(quarters, std::vector<uint32_t>(8, 7));
  for (NodeId node = 0; node < 8; ++node) EXPECT_EQ(job.cluster.result(node, 1), job.inputs.sum);
}

void expect_no_commit_without_all_work(uint32_t nodes, const Tuning& tuning) {
  ButterflyJob whole(nodes, tuning);
  whole.cluster.run();
  ASSERT_EQ(whole.cluster.committed(0), 1);
  for (uint32_t work = 0; work < whole.cluster.work().size(); ++work) {
    ButterflyJob job(nodes, tuning);
    job.cluster.withhold_work(work);
    job.cluster.run();
    for (NodeId node = 0; node < nodes; ++node) EXPECT_EQ(job.cluster.committed(node), 0);
  }
}

TEST(Butterfly, NothingCommitsWhileAnyPayloadOrSumIsOutstanding) {
  for (const uint32_t nodes : {2, 3, 5, 7}) expect_no_commit_without_all_work(nodes, kButterfly);
}

TEST(Butterfly, NorInSlices) {
  for (const uint32_t nodes : {4, 6, 9}) expect_no_commit_without_all_work(nodes, kInSlices);
}

}  // namespace
}  // namespace lc::protocol
