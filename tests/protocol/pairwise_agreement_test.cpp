#include "protocol/commit/pairwise_agreement.hpp"

#include <set>

#include "protocol/flow/pacer.hpp"
#include "protocol/random_jobs.hpp"

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;

TEST(PairwiseRounds, GiveEachNodeOneSourceThatSendsToIt) {
  for (uint32_t nodes = 2; nodes <= 40; ++nodes) {
    const Layout layout = layout_of(std::vector<uint32_t>(nodes, 3));
    std::multiset<std::pair<NodeId, NodeId>> sent;
    std::multiset<std::pair<NodeId, NodeId>> awaited;
    for (NodeId node = 0; node < nodes; ++node) {
      uint32_t ranks = 3;
      for (const PairwiseRound& round : pairwise_rounds(layout, node)) {
        for (const NodeId target : round.targets) sent.emplace(node, target);
        awaited.emplace(round.source, node);
        ranks += round.ranks_there;
        EXPECT_LE(round.targets.size(), 2);
      }
      EXPECT_EQ(ranks, layout.rank_count());
    }
    EXPECT_EQ(sent, awaited) << nodes << " nodes";
  }
}

constexpr Seq kOperations = 3 * kWindow;

// In bursts of eight that overlap. Returns the operations that were agreed pairwise.
std::set<Seq> run_job(uint64_t seed, uint32_t nodes, uint32_t expensive_percent) {
  std::mt19937_64 random(seed);
  std::vector<uint32_t> ranks_by_node(nodes);
  for (uint32_t& ranks : ranks_by_node) ranks = 1 + random() % 3;
  TestCluster cluster(ranks_by_node, seed);
  cluster.set_expensive_sends(expensive_percent);
  if (seed % 2 == 1) cluster.repeat_agreement_messages();
  const Tuning tuning{.piece_bytes = 2048, .small_bytes = kLongestSmallBytes};

  std::deque<Inputs> inputs;
  std::vector<Time> clock(nodes);
  for (Seq seq = 1; seq <= kOperations; ++seq) {
    const size_t count = random() % (random() % 3 == 0 ? 800 : 4);
    inputs.emplace_back(cluster.layout().rank_count(), count, random());
    const Operation operation = plan_operation(sum_of(count), 0, cluster.layout(), tuning);
    for (NodeId node = 0; node < nodes; ++node) {
      clock[node] = std::max<Time>(clock[node], seq / 8 * 100ms) + random() % 2 * 300us;
      cluster.issue(node, seq, operation, inputs.back().by_rank, clock[node], clock[node]);
    }
  }
  cluster.run();
  for (NodeId node = 0; node < nodes; ++node) {
    EXPECT_EQ(cluster.committed(node), kOperations) << "seed " << seed;
    for (Seq seq = 1; seq <= cluster.committed(node); ++seq)
      EXPECT_EQ(cluster.result(node, seq), inputs[seq - 1].sum) << "seed " << seed;
  }
  std::set<Seq> pairwise;
  for (const TestCluster::Sent& sent : cluster.sent()) {
    if (std::holds_alternative<PairVotes>(sent.message.topic)) pairwise.insert(sent.message.seq);
  }
  return pairwise;
}

TEST(PairwiseAgreement, BeginsAWindowAfterAllNodesFindTheirSendsExpensive) {
  for (uint32_t nodes = 4; nodes <= 16; ++nodes) {
    const std::set<Seq> pairwise = run_job(nodes, nodes, 100);
    ASSERT_EQ(pairwise.size(), kOperations - kWindow);
    EXPECT_EQ(*pairwise.begin(), kWindow + 1);
  }
  EXPECT_TRUE(run_job(1, 8, 0).empty());
  EXPECT_TRUE(run_job(1, 3, 100).empty());
  EXPECT_TRUE(run_job(1, 17, 100).empty());
}

TEST(PairwiseAgreement, TakesTurnsWithTheTreesWhileNodesWaver) {
  for (uint64_t seed = 0; seed < 26 && !HasFailure(); ++seed) {
    const size_t pairwise = run_job(seed, 4 + seed % 13, 92).size();
    EXPECT_GT(pairwise, 0);
    EXPECT_LT(pairwise, kOperations - kWindow);
  }
}

// After a while with each of the round trips in turn.
bool sends_are_expensive(Duration send, std::initializer_list<Duration> round_trips) {
  Pacer pacer({});
  Time sent{};
  int timed = 0;
  for (const Duration round_trip : round_trips) {
    for (int i = 0; i < 200; ++i, sent += 1s) {
      pacer.handle_arrival(sent + round_trip / 2, 1, {.sent = sent, .least_lag = round_trip / 2},
                           0);
      if (pacer.wants_send_time()) pacer.handle_send_time(timed++ % 4 == 0 ? send : 1ms);
    }
  }
  return pacer.sends_are_expensive();
}

TEST(PairwiseAgreement, IsNotGivenUpForABusyReceiver) {
  EXPECT_FALSE(sends_are_expensive(7us, {45us}));
  EXPECT_TRUE(sends_are_expensive(7us, {22us, 45us}));
  EXPECT_FALSE(sends_are_expensive(7us, {22us, 200us}));
}

TEST(PairwiseAgreement, IsForWhereASendIsMostOfAHop) {
  EXPECT_TRUE(sends_are_expensive(7us, {22us}));
  EXPECT_FALSE(sends_are_expensive(250ns, {4us}));
  EXPECT_FALSE(sends_are_expensive(100us, {1000us}));
  EXPECT_FALSE(Pacer({}).sends_are_expensive());
}

}  // namespace
}  // namespace lc::protocol
