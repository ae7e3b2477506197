#include "protocol/random_jobs.hpp"

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;

constexpr Tuning kButterfly{.piece_bytes = 512, .butterfly = true};

TEST(Butterfly, CountsEveryRankOnceWhateverTheNodesAndArrivals) {
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    run_random_job(seed, {.sums_ahead = seed % 2 == 0,
                          .stragglers = seed % 7 == 0,
                          .packs = seed % 3 == 0,
                          .cancels = seed % 5 == 0,
                          .butterfly = true});
  }
}

struct ButterflyJob {
  explicit ButterflyJob(uint32_t nodes)
      : cluster(std::vector<uint32_t>(nodes, 1), nodes), inputs(nodes, 200, nodes) {
    for (NodeId node = 0; node < nodes; ++node) {
      cluster.issue(node, 1, plan_operation(sum_of(200), 0, cluster.layout(), kButterfly),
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

TEST(Butterfly, NothingCommitsWhileAnyPayloadOrSumIsOutstanding) {
  for (const uint32_t nodes : {2, 3, 5, 7}) {
    ButterflyJob whole(nodes);
    whole.cluster.run();
    ASSERT_EQ(whole.cluster.committed(0), 1);
    for (uint32_t work = 0; work < whole.cluster.work().size(); ++work) {
      ButterflyJob job(nodes);
      job.cluster.withhold_work(work);
      job.cluster.run();
      for (NodeId node = 0; node < nodes; ++node) EXPECT_EQ(job.cluster.committed(node), 0);
    }
  }
}

}  // namespace
}  // namespace lc::protocol
