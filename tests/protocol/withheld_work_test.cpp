// Payloads are sent from an operation's memory and land in it, and tasks read and write it. That
// memory is lent again after the commit, and nothing calls off what is still under way. This is
// safe only if the commit needs every payload and every task. So each job here is played once for
// each of them, with that one withheld, and must then not commit.

#include "baselines/baselines.hpp"
#include "protocol/random_jobs.hpp"

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;

// One operation on a few nodes, of which one is late. Every play of it begins alike.
class Job {
 public:
  Job(Kind kind, uint64_t seed, RandomJob features)
      : seed_(seed), features_(features), random_(seed), ranks_by_node_(between(3, 7)) {
    for (uint32_t& ranks : ranks_by_node_) ranks = between(1, 2);
    late_ = between(0, ranks_by_node_.size() - 1);
    const Layout layout = layout_of(ranks_by_node_);
    const Call call = call_of(kind, layout.rank_count());
    inputs_.emplace(layout.rank_count(), call.vector_bytes(layout.rank_count()) / sizeof(double),
                    seed);
    if (features.cancels) inputs_->cancel_here_and_there(random_);
    Stragglers stragglers{};
    if (features.stragglers)
      stragglers.set(size_class(kCount * sizeof(double)), between(0, layout.node_count() - 1));
    const Tuning tuning{512, between(2, 4), between(2, 3), between(2, 4)};
    operation_ = plan_operation(call, 0, layout, tuning, features.algorithm, {}, stragglers);
  }

  std::unique_ptr<TestCluster> play(std::optional<uint32_t> withheld) const {
    auto cluster = std::make_unique<TestCluster>(ranks_by_node_, seed_,
                                                 Participant::Options{features_.algorithm, 20us});
    if (withheld) cluster->withhold_work(*withheld);
    cluster->decline_at_random(features_.decline_permille);
    if (features_.packs) cluster->pack_at_random();
    if (features_.sums_ahead) cluster->let_only_one_rank_be_late();
    for (NodeId node = 0; node < ranks_by_node_.size(); ++node) issue(*cluster, node);
    cluster->run(1s);
    return cluster;
  }

 private:
  static constexpr uint64_t kCount = 768;

  uint16_t between(uint32_t low, uint32_t high) { return low + random_() % (high - low + 1); }

  Call call_of(Kind kind, uint32_t ranks) {
    const bool block_each = kind == Kind::kReduceScatter || kind == Kind::kAllgather;
    Call call = sum_of(kind == Kind::kHalo ? 0 : kCount / (block_each ? ranks : 1), kind);
    if (kind == Kind::kReduce || kind == Kind::kBroadcast) call.root = between(0, ranks - 1);
    return call;
  }

  void issue(TestCluster& cluster, NodeId node) const {
    const Time arrival = node == late_ ? 2ms : 0ms;
    if (operation_.call.kind != Kind::kHalo) {
      const Time entry = features_.sums_ahead ? 0ms : arrival;
      return cluster.issue(node, 1, operation_, inputs_->by_rank, entry, arrival);
    }
    const uint32_t ranks = cluster.layout().rank_count();
    for (const Rank rank : cluster.layout().ranks_on(node)) {
      HaloLists ring;  // Two ranks on is always another node.
      ring.sends.push_back(
          {{rank, (rank + 2) % ranks, 0}, kCacheLineBytes, rank * kCacheLineBytes});
      ring.receives.push_back({{(rank + ranks - 2) % ranks, rank, 0}, kCacheLineBytes, 0});
      cluster.issue_halo(rank, 1, ring, arrival);
    }
  }

  uint64_t seed_;
  RandomJob features_;
  std::mt19937_64 random_;
  std::vector<uint32_t> ranks_by_node_;
  NodeId late_;
  std::optional<Inputs> inputs_;
  Operation operation_;
};

class WithheldWork : public testing::Test {
 protected:
  static constexpr uint32_t kSeeds = 12;

  void withhold_each(Kind kind, uint64_t seed, RandomJob features) {
    const Job job(kind, seed, features);
    const auto whole = job.play(std::nullopt);
    note_ways(*whole);
    ASSERT_FALSE(whole->work().empty());
    for (uint32_t number = 0; number < whole->work().size(); ++number) {
      const auto cluster = job.play(number);
      for (NodeId node = 0; node < cluster->layout().node_count(); ++node) {
        ASSERT_EQ(whole->committed(node), 1) << "seed " << seed;
        // A baseline's sender ends by itself, and keeps the memory: see UnacknowledgedSends.
        if (!is_agreed(features.algorithm) && node != whole->work()[number]) continue;
        ASSERT_EQ(cluster->committed(node), 0)
            << describe(sum_of(0, kind)) << ", seed " << seed << ", work " << number;
      }
    }
  }

  // Every kind is offered all that only an allreduce makes use of.
  static RandomJob features_of(uint32_t seed) {
    return {.decline_permille = seed % 3 == 2 ? 100U : 0,
            .sums_ahead = seed % 2 == 1,
            .stragglers = seed % 4 >= 2,
            .packs = seed % 5 < 2};
  }

  std::set<std::string_view> ways;  // In which payloads have gone.

 private:
  void note_ways(const TestCluster& cluster) {
    for (const TestCluster::Sent& sent : cluster.sent()) {
      const Message& message = sent.message;
      if (message.payload) ways.insert(topic_name(message));
      const auto* part = std::get_if<Contribution>(&message.topic);
      if (part && part->raw) ways.insert("after a sum ahead");
      const auto* result = std::get_if<Result>(&message.topic);
      if (!result) continue;
      if (result->duty == Result::Duty::kSubstitute) ways.insert("to a substitute");
      if (message.payload->bytes != bytes_of_doubles(message).value_or(message.payload->bytes))
        ways.insert("packed");
      if (sent.from == message.operation.plan.straggler) ways.insert("from a straggler");
      if (!message.operation.sinks(result->piece, cluster.layout()).contains(sent.to))
        ways.insert("to no sink");
    }
    for (NodeId node = 0; node < cluster.layout().node_count(); ++node) {
      const MechanismUses uses = cluster.ledger(node).mechanisms().uses();
      for (size_t index = 0; index < uses.size(); ++index) {
        if (uses[index] > 0) ways.insert(kMechanismNames[index]);
      }
    }
  }
};

TEST_F(WithheldWork, HoldsUpAnAllreduceWhicheverWayItsPiecesGo) {
  for (uint32_t seed = 0; seed < kSeeds && !HasFailure(); ++seed) {
    RandomJob features = features_of(seed);
    features.cancels = seed % 3 == 0;
    withhold_each(Kind::kAllreduce, seed, features);
  }
  for (const char* way : {"late-relief", "to a substitute", "after a sum ahead", "joining-at-root",
                          "from a straggler", "refetched", "packed"})
    EXPECT_TRUE(ways.contains(way)) << way;
}

TEST_F(WithheldWork, HoldsUpASumThatOnlySomeNodesGet) {
  for (uint32_t seed = 0; seed < kSeeds && !HasFailure(); ++seed) {
    for (const Kind kind : {Kind::kReduce, Kind::kReduceScatter})
      withhold_each(kind, seed, features_of(seed));
  }
  EXPECT_TRUE(ways.contains("to no sink"));
}

TEST_F(WithheldWork, HoldsUpGathersAndHalos) {
  for (uint32_t seed = 0; seed < kSeeds / 2 && !HasFailure(); ++seed) {
    for (const Kind kind : {Kind::kBroadcast, Kind::kAllgather, Kind::kAllgatherv, Kind::kHalo})
      withhold_each(kind, seed, features_of(seed));
  }
}

TEST_F(WithheldWork, HoldsUpABaselineOnItsOwnNode) {
  for (uint32_t seed = 0; seed < kSeeds / 4 && !HasFailure(); ++seed) {
    for (const Algorithm& algorithm :
         {baselines::kGrid, baselines::kBinomial, baselines::kDoubling, baselines::kHalving}) {
      for (const Kind kind : {Kind::kAllreduce, Kind::kHalo})
        withhold_each(kind, seed, {.algorithm = algorithm, .packs = seed % 2 == 0});
    }
  }
}

}  // namespace
}  // namespace lc::protocol
