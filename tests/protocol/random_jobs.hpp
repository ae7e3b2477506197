#pragma once

// Allreduces on a TestCluster of random shape, with random arrivals.

#include <gtest/gtest.h>

#include <deque>

#include "protocol/test_cluster.hpp"
#include "sum/unaligned.hpp"

namespace lc::protocol {

inline constexpr Tuning kTinyPieces{
    .piece_bytes = 512, .row_nodes = 8, .upper_radix = 3, .tree_radix = 4};

inline Call sum_of(uint64_t count, Kind kind = Kind::kAllreduce) {
  return {count, 0, kind, LC_FLOAT64, LC_SUM};
}

// Whole numbers, so that plain additions are a reference. tests/sum covers the rounding.
struct Inputs {
  Inputs(uint32_t ranks, size_t count, uint64_t seed) {
    std::mt19937_64 random(seed);
    std::vector<double> total(count);
    for (Rank rank = 0; rank < ranks; ++rank) {
      std::vector<double> values(count);
      for (size_t i = 0; i < count; ++i) total[i] += values[i] = 1 + random() % 1'000'000;
      by_rank.push_back(bytes_of(values));
    }
    sum = bytes_of(total);
  }

  // Gives two ranks huge opposite values, which no truncated partials can be rounded from.
  void cancel(size_t element, Rank first, Rank second) {
    auto total = sum::load<double>(sum.data(), element);
    for (const Rank rank : {first, second}) {
      total -= sum::load<double>(by_rank[rank].data(), element);
      sum::store(rank == first ? 0x1p120 : -0x1p120, by_rank[rank].data(), element);
    }
    sum::store(total, sum.data(), element);
  }
  void cancel_here_and_there(std::mt19937_64& random) {
    for (size_t i = random() % 100; i < sum.size() / sizeof(double); i += 1 + random() % 300) {
      const Rank first = random() % by_rank.size();
      cancel(i, first, (first + 1 + random() % (by_rank.size() - 1)) % by_rank.size());
    }
  }

  static Bytes bytes_of(const std::vector<double>& values) {
    const ByteView view = std::as_bytes(std::span(values));
    return {view.begin(), view.end()};
  }

  std::vector<Bytes> by_rank;
  Bytes sum;
};

struct RandomJob {
  Algorithm algorithm = Algorithm::kLatecomer;
  uint32_t decline_permille = 0;
  bool sums_ahead = false;
  bool stragglers = false;  // Each operation names one at random, so nearly all guesses are wrong.
  bool claims = false;      // The nodes form one row, and late ones try to become the straggler.
  bool packs = false;
  uint32_t small_bytes = kSmallBytes;
  bool cancels = false;
  bool repeats = false;  // The agreement's messages come twice.
  bool butterfly = false;
  uint32_t hop_bytes = Tuning{}.hop_bytes;
};

inline void run_random_job(uint64_t seed, RandomJob job) {
  using namespace std::chrono_literals;
  const Algorithm algorithm = job.algorithm;
  std::mt19937_64 random(seed);
  const auto between = [&](uint32_t low, uint32_t high) -> uint16_t {
    return low + random() % (high - low + 1);
  };
  std::vector<uint32_t> ranks_by_node(between(2, job.claims ? 8 : 40));
  for (uint32_t& ranks : ranks_by_node) ranks = between(1, 3);
  Participant::Options options{algorithm, between(1, 100) * 1us};
  if (job.claims) options.patience = {between(1, 100) * 1us, between(1, 3000) * 1us};
  TestCluster cluster(ranks_by_node, seed, options);
  cluster.decline_at_random(job.decline_permille);
  if (job.packs) cluster.pack_at_random();
  if (job.sums_ahead) cluster.let_only_one_rank_be_late();
  if (job.repeats) cluster.repeat_agreement_messages();
  Tuning tuning{512, between(2, 12), between(2, 5), between(2, 6)};
  tuning.small_bytes = job.small_bytes;
  if (job.claims) tuning.row_nodes = ranks_by_node.size();
  tuning.butterfly = job.butterfly;
  tuning.hop_bytes = job.hop_bytes;

  std::deque<Inputs> inputs;
  std::vector<Time> clock(ranks_by_node.size());
  for (Seq seq = 1; seq <= 8; ++seq) {
    const size_t count = random() % 2 ? between(0, 32) : between(33, 2000);
    inputs.emplace_back(cluster.layout().rank_count(), count, random());
    if (job.cancels) inputs.back().cancel_here_and_there(random);
    Stragglers stragglers{};
    const size_t size = count > 32 ? size_class(count * sizeof(double)) : Stragglers::kSmallValues;
    if (job.stragglers) stragglers.set(size, random() % clock.size());
    const Operation operation =
        plan_operation(sum_of(count), 0, cluster.layout(), tuning, algorithm, {}, stragglers);
    for (NodeId node = 0; node < clock.size(); ++node) {
      const auto lateness = [&] { return random() % 6 == 0 ? between(0, 2000) * 1us : 0us; };
      const Time entry = clock[node] + lateness();
      clock[node] = entry + lateness();
      cluster.issue(node, seq, operation, inputs.back().by_rank, entry, clock[node]);
    }
  }
  cluster.run();

  for (NodeId node = 0; node < clock.size(); ++node) {
    ASSERT_EQ(cluster.committed(node), 8) << "seed " << seed << ", node " << node;
    for (Seq seq = 1; seq <= 8; ++seq) {
      ASSERT_EQ(cluster.result(node, seq), inputs[seq - 1].sum) << "seed " << seed;
      const std::optional<ByteView> early = cluster.ledger(node).early_result(seq);
      ASSERT_TRUE(!early || std::ranges::equal(*early, inputs[seq - 1].sum)) << "seed " << seed;
    }
  }
  EXPECT_TRUE(cluster.complaints().empty());
}

}  // namespace lc::protocol
