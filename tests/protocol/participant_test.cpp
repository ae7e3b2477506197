#include <gmock/gmock.h>

#include <ranges>

#include "baselines/baselines.hpp"
#include "protocol/commit/agreement_tree.hpp"
#include "protocol/random_jobs.hpp"
#include "protocol/schedule/grid.hpp"

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class AnyShape : public testing::TestWithParam<Algorithm> {};

TEST_P(AnyShape, CountsEveryRankOnceWhateverTheArrivals) {
  for (uint64_t seed = 0; seed < 150 && !HasFailure(); ++seed) run_random_job(seed, {GetParam()});
}

TEST_P(AnyShape, PassesOnAndUnpacksWhateverComesPacked) {
  const bool adaptive = follows_arrivals(GetParam());
  for (uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    run_random_job(seed, {.algorithm = GetParam(),
                          .sums_ahead = adaptive,
                          .stragglers = adaptive && seed % 2 == 0,
                          .packs = true});
  }
}

INSTANTIATE_TEST_SUITE_P(Algorithms, AnyShape,
                         testing::Values(Algorithm::kLatecomer, baselines::kGrid,
                                         baselines::kBinomial, baselines::kDoubling,
                                         baselines::kHalving, baselines::kGridAgreed));

TEST(Agreement, CountsAMessageThatComesTwiceOnce) {
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed)
    run_random_job(seed, {.repeats = true});
}

TEST(LongResults, MixWithShortOnesAndVectors) {
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed)
    run_random_job(seed, {.small_bytes = kLongestSmallBytes});
}

TEST(LongResults, RideOnlyWhereAVerdictStillFitsADatagram) {
  EXPECT_EQ(small_bytes_for(0), 1024);
  EXPECT_EQ(small_bytes_for(1428), 1024);
  EXPECT_EQ(small_bytes_for(8928), 4096);
  const Tuning tuning{.small_bytes = small_bytes_for(1428)};
  EXPECT_FALSE(plan_operation(sum_of(128), 0, layout_of({1, 1}), tuning).is_bulk());
  EXPECT_TRUE(plan_operation(sum_of(129), 0, layout_of({1, 1}), tuning).is_bulk());
  EXPECT_TRUE(plan_operation(sum_of(33), 0, layout_of({2}), tuning).is_bulk());
}

TEST(LongResults, OfABroadcastReachEachNodeOnceAndNobodySendsZeros) {
  constexpr uint32_t kNodes = 20;
  TestCluster cluster(std::vector<uint32_t>(kNodes, 1), 7, {.late_threshold = 1s});
  std::vector<Bytes> inputs(kNodes, Bytes(2000));
  inputs[5] = Inputs(1, 250, 1).sum;
  const Operation operation = plan_operation({2000, 5, Kind::kBroadcast}, 0, cluster.layout(),
                                             {.small_bytes = kLongestSmallBytes});
  for (NodeId node = 0; node < kNodes; ++node) cluster.issue(node, 1, operation, inputs, 0s, 0s);
  cluster.run();
  for (NodeId node = 0; node < kNodes; ++node) EXPECT_EQ(cluster.result(node, 1), inputs[5]);
  const auto has_value = [](const auto& sent) { return !sent.message.value().empty(); };
  EXPECT_LE(std::ranges::count_if(cluster.sent(), has_value), 1 + 3 + kNodes);
}

constexpr Time kLate = 10ms;

struct Lateness {
  NodeId node;
  bool whole_node;
};

// 64 nodes of two ranks, one of which comes long after the others.
class OneLate : public testing::TestWithParam<Lateness> {
 protected:
  void run(size_t count) {
    inputs_.emplace(cluster_.layout().rank_count(), count, 1);
    operation_ = plan_operation(sum_of(count), 0, cluster_.layout(), kTinyPieces);
    for (NodeId node = 0; node < 64; ++node) {
      const Time arrival = node == late() ? kLate : 0ms;
      cluster_.issue(node, 1, operation_, inputs_->by_rank, GetParam().whole_node ? arrival : 0ms,
                     arrival);
    }
    cluster_.run();
    ASSERT_EQ(cluster_.result(late(), 1), inputs_->sum);
  }

  template <typename Topic, typename Filter>
  size_t count(Filter filter) const {
    return std::ranges::count_if(cluster_.sent(), [&](const TestCluster::Sent& sent) {
      const Topic* topic = std::get_if<Topic>(&sent.message.topic);
      return topic && filter(sent, *topic);
    });
  }

  static NodeId late() { return GetParam().node; }

  TestCluster cluster_{std::vector<uint32_t>(64, 2), 7};
  std::optional<Inputs> inputs_;
  Operation operation_;
};

TEST_P(OneLate, ItsSmallValueGoesStraightToTheWitnesses) {
  run(1);
  const NodeId witness = cluster_.layout().witnesses().back();
  const auto since_arrival = [&](const auto& sent, const Report& report) {
    return sent.to == witness && report.route == ReportRoute::kToWitness && sent.at >= kLate;
  };
  // Only its own tree has anything left to say, and that leaves at once.
  const NodeId root = AgreementTree(cluster_.layout(), late(), kTinyPieces.tree_radix).root;
  EXPECT_EQ(count<Report>([&](const auto& sent, const Report& report) {
              return since_arrival(sent, report) && report.root != root;
            }),
            0);
  EXPECT_EQ(count<Report>([&](const auto& sent, const Report& report) {
              return since_arrival(sent, report) && sent.at == kLate && sent.from == late();
            }),
            1);
}

TEST_P(OneLate, ItsVectorIsSentOnceAndTheResultReceivedOnce) {
  run(64 * 64);
  const uint32_t pieces = operation_.piece_count();
  const auto from_late = [&](const auto& sent, const auto&) { return sent.from == late(); };
  const auto to_late = [&](const auto& sent, const auto&) { return sent.to == late(); };
  // It makes the result of a piece whose root it is, rather than receive it.
  const Grid grid(64, operation_.plan);
  uint32_t roots = 0;
  for (uint32_t i = 0; i < pieces; ++i) roots += grid.owner(grid.hierarchy().top(), i) == late();
  // Besides, it passes up the sums of the rest of its row, for the pieces that it owns.
  EXPECT_EQ(count<Contribution>([&](const auto& sent, const Contribution& part) {
              return sent.from == late() && part.ranks == 2 &&
                     sent.to == grid.owner(grid.row_of(late()), part.piece);
            }),
            pieces - pieces / 8);
  EXPECT_LE(count<Contribution>(from_late), pieces - roots + pieces / 8);
  EXPECT_EQ(count<Result>(to_late), pieces - roots);
  // It passes each result that it owns to one substitute, and distributes none.
  EXPECT_EQ(count<Result>(from_late), pieces / 8);
  EXPECT_EQ(count<Result>([&](const auto& sent, const Result& result) {
              return sent.from == late() && result.duty == Result::Duty::kSubstitute;
            }),
            pieces / 8);
}

TEST_P(OneLate, TheOthersHaveCombinedBeforeItComes) {
  run(64 * 64);
  // Whatever moves afterwards is the late node's part on its way to a root, or holds at least the
  // rest of its row.
  const Grid grid(64, operation_.plan);
  EXPECT_EQ(count<Contribution>([&](const auto& sent, const Contribution& part) {
              const bool relayed = grid.row_of(sent.from) == grid.row_of(late()) &&
                                   sent.to == grid.root(part.piece) && part.ranks == 2;
              return sent.at >= kLate && sent.from != late() && part.ranks < 14 && !relayed;
            }),
            0);
}

TEST_P(OneLate, ItFindsTheOthersSumWaiting) {
  run(64 * 64);
  EXPECT_EQ(count<Contribution>([&](const auto& sent, const Contribution& part) {
              return sent.at >= kLate && sent.to == late() && part.ranks < 16;
            }),
            0);
}

INSTANTIATE_TEST_SUITE_P(Nodes, OneLate,
                         testing::Values(Lateness{0, false}, Lateness{0, true}, Lateness{13, false},
                                         Lateness{13, true}, Lateness{36, true}));

TEST(SpreadArrivals, SendEachWitnessTwoReportsOfATreeAtMost) {
  TestCluster cluster(std::vector<uint32_t>(64, 1), 7);
  const Inputs inputs(64, 1, 1);
  const Operation operation = plan_operation(sum_of(1), 0, cluster.layout(), kTinyPieces);
  for (NodeId node = 0; node < 64; ++node) {
    const Time arrival = 1ms * (node * 37 % 64);
    cluster.issue(node, 1, operation, inputs.by_rank, arrival, arrival);
  }
  cluster.run();
  EXPECT_EQ(cluster.result(0, 1), inputs.sum);
  std::map<NodeId, int> reports;
  for (const TestCluster::Sent& sent : cluster.sent()) {
    const auto* report = std::get_if<Report>(&sent.message.topic);
    if (report && sent.to == 0) ++reports[report->root];
  }
  EXPECT_EQ(std::ranges::max(reports | std::views::values), 2);
}

TEST(Mismatch, IsFoundBetweenNodesThatShareNoMessageAndSparesEarlierOperations) {
  TestCluster cluster(std::vector<uint32_t>(20, 1), 3);
  const Inputs inputs(20, 1000, 1);
  for (NodeId node = 0; node < 20; ++node) {
    for (Seq seq = 1; seq <= 2; ++seq) {
      const Call call = sum_of(seq == 2 && node >= 8 ? 1 : 1000);
      cluster.issue(node, seq, plan_operation(call, 0, cluster.layout(), kTinyPieces),
                    inputs.by_rank, 0ms, 0ms);
    }
  }
  cluster.run();
  for (NodeId node = 0; node < 20; ++node) EXPECT_EQ(cluster.committed(node), 1);
  ASSERT_EQ(cluster.complaints().size(), 2);
  for (const Complaint& complaint : cluster.complaints()) {
    EXPECT_THAT(complaint.blamed, testing::AnyOf(ElementsAre(7, 8), ElementsAre(0, 19)));
  }
}

TEST(Deadline, NamesEveryNodeThatNeverCame) {
  TestCluster cluster(std::vector<uint32_t>(40, 1), 3, {.deadline = 1s});
  const Inputs inputs(40, 1, 1);
  const Operation operation = plan_operation(sum_of(1), 0, cluster.layout(), kTinyPieces);
  for (NodeId node = 1; node < 39; ++node)
    cluster.issue(node, 1, operation, inputs.by_rank, 0s, 0s);
  cluster.run(999ms);
  EXPECT_TRUE(cluster.complaints().empty());
  cluster.run();
  ASSERT_EQ(cluster.complaints().size(), 1);
  EXPECT_THAT(cluster.complaints()[0].blamed, ElementsAre(0, 39));
}

struct HaloCase {
  std::optional<uint64_t> sent_bytes;
  std::optional<uint64_t> expected_bytes;
};

class HaloMatch : public testing::TestWithParam<HaloCase> {};

TEST_P(HaloMatch, CommitsOnlyIfTheListsMatch) {
  const auto [sent_bytes, expected_bytes] = GetParam();
  TestCluster cluster({1, 1, 1}, 5);
  const HaloBlock block{1, 2, 0};
  HaloLists sender;
  HaloLists receiver;
  if (sent_bytes) sender.sends.push_back({block, *sent_bytes, 0});
  if (expected_bytes) receiver.receives.push_back({block, *expected_bytes, 0});
  cluster.issue_halo(0, 1, {}, 0ms);
  cluster.issue_halo(1, 1, sender, 5ms);
  cluster.issue_halo(2, 1, receiver, 0ms);
  cluster.run();

  const bool match = sent_bytes == expected_bytes;
  for (NodeId node = 0; node < 3; ++node) EXPECT_EQ(cluster.committed(node), match ? 1 : 0);
  ASSERT_EQ(cluster.complaints().size(), match ? 0 : 1);
  if (!match) {
    EXPECT_THAT(cluster.complaints()[0].blamed, ElementsAre(1, 2));
  }
}

INSTANTIATE_TEST_SUITE_P(Lists, HaloMatch,
                         testing::Values(HaloCase{10, 10}, HaloCase{10, 12},
                                         HaloCase{10, std::nullopt}, HaloCase{std::nullopt, 10}));

// An exchange takes over the one before it, with the order of its lists.
TEST(HaloReuse, EachBlockReachesItsPlaceWhenTheListsChange) {
  TestCluster cluster({1, 1}, 5);
  const std::vector<std::vector<uint32_t>> orders{{0, 1, 2}, {0, 1, 2}, {2, 0, 1},   {2, 0, 1},
                                                  {7, 1, 4}, {1},       {3, 2, 1, 0}};
  for (Seq seq = 1; seq <= orders.size(); ++seq) {
    HaloLists sender;
    HaloLists receiver;
    for (const uint32_t ordinal : orders[seq - 1]) {
      sender.sends.push_back({{0, 1, ordinal}, 8, (10 * seq + ordinal) * kCacheLineBytes});
      receiver.receives.push_back(
          {{0, 1, ordinal}, 8, static_cast<uint32_t>(receiver.receives.size())});
    }
    cluster.issue_halo(0, seq, sender, seq * 10ms + seq % 2 * 2ms);
    cluster.issue_halo(1, seq, receiver, seq * 10ms + 1ms);
  }
  cluster.run();
  ASSERT_EQ(cluster.committed(1), orders.size());
  for (Seq seq = 1; seq <= orders.size(); ++seq) {
    Bytes expected;
    for (const uint32_t ordinal : orders[seq - 1])
      expected.push_back(std::byte(10 * seq + ordinal));
    EXPECT_EQ(cluster.result(1, seq), expected);
  }
}

TEST(Stripes, TakeWholeRoundsInTurnAndCountThem) {
  for (const uint32_t pieces : {60, 61, 67, 128, 1024}) {
    for (const uint32_t engines : {2, 3, 4}) {
      const Operation operation{
          .call = {.kind = Kind::kAllreduce, .type = LC_FLOAT64, .op = LC_SUM},
          .count = pieces * 4096,
          .plan = {.piece_elements = 4096, .row_nodes = 5}};
      for (uint32_t index = 0; index < engines; ++index) {
        const PieceSet set(operation, {index, engines});
        uint32_t count = 0;
        for (uint32_t piece = 0; piece < pieces; count += set.contains(piece++))
          ASSERT_EQ(set.contains(piece), 1 + piece / 5 % (engines - 1) == index);
        EXPECT_EQ(set.size(), count);
      }
    }
  }
}

// Each rank of the first node sends the second node a block of 100 bytes, at these places and
// times. Returns how many messages that took.
size_t halo_messages(const std::vector<std::pair<uint64_t, Time>>& blocks) {
  const auto senders = static_cast<Rank>(blocks.size());
  TestCluster cluster({senders, 1}, 5);
  HaloLists receiver;
  Bytes expected;
  for (Rank rank = 0; rank < senders; ++rank) {
    const auto [line, time] = blocks[rank];
    const HaloBlock block{rank, senders, 0};
    cluster.issue_halo(rank, 1, {.sends{{block, 100, line * kCacheLineBytes}}}, time);
    receiver.receives.push_back({block, 100, rank});
    expected.push_back(std::byte(line));
  }
  cluster.issue_halo(senders, 1, receiver, 2ms);
  cluster.run();
  EXPECT_EQ(cluster.committed(1), 1);
  EXPECT_EQ(cluster.result(1, 1), expected);
  return std::ranges::count_if(cluster.sent(),
                               [](auto& sent) { return sent.message.payload != nullptr; });
}

TEST(HaloBlocks, ShareAMessageIfTheyLieAndComeTogether) {
  EXPECT_EQ(halo_messages({{4, 0us}, {0, 8us}, {2, 16us}}), 1);
  EXPECT_EQ(halo_messages({{0, 0us}, {2, 0us}, {5, 0us}}), 2);
  EXPECT_EQ(halo_messages({{0, 0us}, {2, 0us}, {4, 5ms}}), 2) << "a late rank holds up nobody";
  std::vector<std::pair<uint64_t, Time>> many;
  for (uint64_t i = 0; i <= Halo::kMostBlocks; ++i) many.emplace_back(2 * i, 0us);
  EXPECT_EQ(halo_messages(many), 2);
}

}  // namespace
}  // namespace lc::protocol
