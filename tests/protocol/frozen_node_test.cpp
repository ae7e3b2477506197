// A rank that has had its error may overwrite an input that its node reads in place. Other nodes
// need not have heard of the failure, and their ranks may take a whole result before any commit.

#include "protocol/random_jobs.hpp"

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kNodes = 4;
constexpr uint32_t kRanksOnANode = 3;
constexpr size_t kCount = 128;

// Returns how many other nodes got a whole result.
int freeze_and_overwrite(NodeId victim, Time when, uint64_t seed) {
  TestCluster cluster(std::vector<uint32_t>(kNodes, kRanksOnANode), seed);
  cluster.let_only_one_rank_be_late();
  Inputs inputs(kNodes * kRanksOnANode, kCount, seed);
  // The inputs of that piece are read a second time, long after they were first summed.
  if (seed % 2 == 0) inputs.cancel(0, 1, 7);
  Stragglers stragglers{};
  if (seed % 3 == 0) stragglers.set(size_class(kCount * sizeof(double)), 1);
  const Operation operation = plan_operation(sum_of(kCount), 0, cluster.layout(), kTinyPieces,
                                             Algorithm::kLatecomer, {}, stragglers);
  for (NodeId node = 0; node < kNodes; ++node)
    cluster.issue(node, 1, operation, inputs.by_rank, node * 20us, 100us + node * 20us);

  cluster.run(when);
  cluster.freeze(victim);
  for (const Rank rank : cluster.layout().ranks_on(victim))
    inputs.by_rank[rank] = Inputs::bytes_of(std::vector(kCount, 0.5));
  cluster.run(10ms);

  int whole = 0;
  for (NodeId node = 0; node < kNodes; ++node) {
    if (node == victim || !cluster.has_all_pieces(node, 1)) continue;
    EXPECT_TRUE(cluster.result(node, 1) == inputs.sum)
        << "seed " << seed << ", node " << victim << " frozen at " << when / 1us << " us";
    ++whole;
  }
  return whole;
}

TEST(AFrozenNode, NeverCompletesAnothersResultFromOverwrittenInputs) {
  int whole = 0;
  for (uint64_t seed = 0; seed < 6; ++seed) {
    for (NodeId victim = 0; victim < kNodes; ++victim) {
      for (Time when = 0us; when < 700us && !HasFailure(); when += 10us)
        whole += freeze_and_overwrite(victim, when, seed);
    }
  }
  EXPECT_GT(whole, 0);
}

}  // namespace
}  // namespace lc::protocol
