#include "protocol/plan/selector.hpp"

#include <gtest/gtest.h>

#include <random>

#include "protocol/core/stripe.hpp"

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCardRoundTrip = 25us;
constexpr Duration kSocketRoundTrip = 60us;
constexpr Duration kTunnelRoundTrip = 1500us;

Call sum_of(uint64_t bytes) { return {bytes / 8, 0, Kind::kAllreduce, LC_FLOAT64, LC_SUM}; }

Layout nodes(uint32_t count, uint32_t ranks_each) {
  std::vector<uint32_t> labels;
  for (uint32_t node = 0; node < count; ++node) labels.insert(labels.end(), ranks_each, node);
  return Layout(labels);
}

class Job {
 public:
  explicit Job(Duration round_trip, uint32_t node_count = 256, Tuning tuning = {},
               uint32_t ranks_per_node = 1)
      : round_trip_(round_trip), layout_(nodes(node_count, ranks_per_node)), tuning_(tuning) {
    tuning_.over_sockets = round_trip != kCardRoundTrip;
    selector_.emplace(layout_, tuning_);
    selector_->observe(operation_of(8), {}, round_trip_);
  }

  // Each call ends `exposed` after the last node, which came `margin` after the others.
  void run(int calls, Duration exposed, Duration margin = 0us, uint64_t bytes = 4 * kMiB) {
    for (int call = 0; call < calls; ++call) {
      for (uint64_t first = 0; first < bytes / 8;) {
        const Operation operation = operation_of(bytes, first);
        first = operation.elements().end();
        selector_->observe(
            operation,
            {.since_arrival = exposed * first / (bytes / 8),
             .arrivals = {.stride = stride.value_or(2 * exposed), .after_nodes = margin}},
            round_trip_);
      }
    }
  }

  // Returns the radix of the agreement's trees afterwards.
  uint32_t run_scalars(uint32_t calls, uint64_t sends_in_hop) {
    for (uint32_t call = 0; call < calls; ++call)
      selector_->observe(operation_of(8), {.sends_in_hop = sends_in_hop}, round_trip_);
    return operation_of(8).plan.tree_radix;
  }

  Operation operation_of(uint64_t bytes, uint64_t first = 0) const {
    return plan_operation(sum_of(bytes), first, layout_, tuning_, Algorithm::kLatecomer,
                          selector_->shapes());
  }
  uint64_t piece_bytes(uint64_t bytes = 4 * kMiB) const {
    return operation_of(bytes).plan.piece_elements * 8;
  }

  std::optional<Duration> stride;  // From one call to the next, unless they are well apart.

 private:
  Duration round_trip_;
  Layout layout_;
  Tuning tuning_;
  std::optional<Selector> selector_;
};

TEST(Selector, SendsShortSumsInPiecesOnlyWhileTheyQueueOnALongLink) {
  for (const Duration round_trip : {kSocketRoundTrip, kTunnelRoundTrip}) {
    Job job(round_trip, 4, {.small_bytes = kLongestSmallBytes});
    job.run(20, round_trip, 0us, kKiB);
    EXPECT_FALSE(job.operation_of(kKiB).is_bulk());
    job.stride = round_trip / 10;
    job.run(20, round_trip, 0us, 8);
    job.run(20, round_trip, 0us, kKiB);
    EXPECT_EQ(job.operation_of(kKiB).is_bulk(), round_trip == kTunnelRoundTrip);
    EXPECT_FALSE(job.operation_of(8).is_bulk());
    job.stride.reset();
    job.run(4, round_trip, 0us, kKiB);
    EXPECT_FALSE(job.operation_of(kKiB).is_bulk());
  }
}

TEST(Selector, SpreadsAShortVectorBeforeAnythingIsKnown) {
  const Layout layout = nodes(8, 1);
  const auto plan = [&](uint64_t bytes, const Shapes& shapes) {
    return plan_operation(sum_of(bytes), 0, layout, {}, Algorithm::kLatecomer, shapes);
  };
  const Shapes first = first_shapes(layout, {}, Algorithm::kLatecomer);
  EXPECT_EQ(plan(30'000, {}).piece_count(), 1);
  EXPECT_TRUE(plan(30'000, first).is_butterfly());
  EXPECT_EQ(plan(4 * kMiB, first), plan(4 * kMiB, {}));
}

TEST(Selector, NarrowsTheAgreementsTreesWhileASendIsMostOfAHop) {
  Job job(kSocketRoundTrip);
  EXPECT_EQ(job.run_scalars(100, 0), 6);
  EXPECT_EQ(job.run_scalars(100, 1), 2);
  for (int wobble = 0; wobble < 20; ++wobble) EXPECT_EQ(job.run_scalars(20, 3 + wobble % 2), 2);
  EXPECT_EQ(job.run_scalars(100, UINT64_MAX), 6);
  EXPECT_EQ(Job(kTunnelRoundTrip).run_scalars(100, 2), 16);
}

TEST(Selector, TakesAButterflyWhereMessagesCostMoreThanItsFurtherBytes) {
  const auto takes_one = [](Duration round_trip, uint32_t nodes, uint64_t bytes, Duration exposed) {
    Job job(round_trip, nodes);
    job.run(10, exposed, 0us, bytes);
    return job.operation_of(bytes).is_butterfly();
  };
  EXPECT_TRUE(takes_one(kSocketRoundTrip, 8, 16 * kKiB, 2ms));
  EXPECT_TRUE(takes_one(kSocketRoundTrip, 8, 64 * kKiB, 300us));
  EXPECT_FALSE(takes_one(kSocketRoundTrip, 8, 64 * kKiB, 1ms));
  EXPECT_FALSE(takes_one(kSocketRoundTrip, 8, 256 * kKiB, 300us));
  EXPECT_TRUE(takes_one(kSocketRoundTrip, 2, 256 * kKiB, 2ms));
  EXPECT_FALSE(takes_one(kCardRoundTrip, 8, 16 * kKiB, 50us));
  EXPECT_FALSE(takes_one(kTunnelRoundTrip, 8, 16 * kKiB, 5ms));
}

TEST(Selector, TakesItInSlicesWhereSendsAreCostlyAndNobodyIsLate) {
  const auto slices = [](uint32_t nodes, uint64_t sends_in_hop, Duration exposed, Duration margin) {
    Job job(kSocketRoundTrip, nodes);
    job.run_scalars(100, sends_in_hop);
    job.run(10, exposed, margin, 100'000);
    return job.operation_of(100'000).plan.butterfly;
  };
  EXPECT_EQ(slices(8, 2, 500us, 0us), 4);
  EXPECT_EQ(slices(7, 2, 500us, 0us), 0);
  EXPECT_EQ(slices(8, 6, 500us, 0us), 0);
  EXPECT_EQ(slices(8, 2, 2ms, 0us), 0);
  EXPECT_EQ(slices(8, 2, 500us, 1ms), 0);
}

TEST(Selector, LeavesEachNodeTwoLongPiecesOrOneIfSendsAreCostlyAndTheLinkIsFast) {
  Job job(kSocketRoundTrip, 16);
  job.run(20, 10ms);
  EXPECT_EQ(job.piece_bytes(), 128 * kKiB);
  job.run_scalars(100, 1);
  EXPECT_EQ(job.piece_bytes(), 256 * kKiB);
  job.run(20, 50ms);
  EXPECT_EQ(job.piece_bytes(), 64 * kKiB);
}

TEST(Selector, StartsWithLargerPiecesWhereTheRoundTripIsLong) {
  EXPECT_EQ(Job(kCardRoundTrip).piece_bytes(), 64 * kKiB);
  EXPECT_GE(Job(kTunnelRoundTrip).piece_bytes(), 128 * kKiB);
}

TEST(Selector, GivesShortVectorsShortPiecesUnlessMessagesAreCostly) {
  EXPECT_EQ(Job(kCardRoundTrip).piece_bytes(64 * kKiB), 8 * kKiB);
  EXPECT_EQ(Job(kSocketRoundTrip).operation_of(4 * kKiB).piece_count(), 1);
  EXPECT_EQ(Job(kTunnelRoundTrip).operation_of(4 * kKiB).piece_count(), 1);
}

TEST(Selector, GivesEveryNodeInATunnelAShareOfAMiddlingVector) {
  for (const uint64_t bytes : {128 * kKiB, 300 * kKiB, 1200 * kKiB}) {
    Job job(kTunnelRoundTrip, 32);
    EXPECT_GE(job.operation_of(bytes).piece_count(), 32) << bytes;
    job.run(20, 5ms, 0us, bytes);
    EXPECT_EQ(job.operation_of(bytes).piece_count(), 32) << bytes;
  }
}

TEST(Selector, GivesThePartsOfAVectorThePiecesOfTheWhole) {
  Job job(kCardRoundTrip, 1024);
  job.run(20, 400us, 0us, kMiB);
  EXPECT_LE(job.piece_bytes(kMiB), 32 * kKiB);
  for (int step = 0; step < 5; ++step) {
    job.stride = 1ms;
    job.run(1, 400us, 0us, kMiB);
    job.stride = 50us;
    job.run(3, 400us, 0us, kMiB);
  }
  EXPECT_NEAR(job.piece_bytes(kMiB), job.piece_bytes(4 * kMiB), 4 * kKiB);
  EXPECT_EQ(job.operation_of(kMiB).plan.upper_radix, 4);
}

TEST(Selector, TakesLongRowsOnlyToSaveAShortVectorAHop) {
  EXPECT_EQ(Job(kCardRoundTrip, 128).operation_of(4 * kMiB).plan.row_nodes, 8);
  EXPECT_EQ(Job(kSocketRoundTrip, 128).operation_of(4 * kMiB).plan.row_nodes, 8);
  EXPECT_EQ(Job(kCardRoundTrip, 128).operation_of(8 * kKiB).plan.row_nodes, 16);
  EXPECT_EQ(Job(kCardRoundTrip, 64).operation_of(8 * kKiB).plan.row_nodes, 8);
}

TEST(Selector, DoesNotTakeABusyCardForASocket) {
  Job job(kCardRoundTrip);
  job.run(8, 500us);
  EXPECT_EQ(job.piece_bytes(), 64 * kKiB);
}

TEST(Selector, GivesSeveralEnginesTheSamePiecesAsOne) {
  for (const uint64_t bytes : {4 * kMiB, 3 * kMiB, 1200 * kKiB, 512 * kKiB}) {
    Job one(kCardRoundTrip, 256, {.engines = 1});
    Job three(kCardRoundTrip, 256, {.engines = 3});
    one.run(8, 400us, 0us, bytes);
    three.run(8, 400us, 0us, bytes);
    EXPECT_EQ(three.piece_bytes(bytes), one.piece_bytes(bytes));
    EXPECT_TRUE(is_divided(three.operation_of(bytes), 3)) << bytes;
  }
}

TEST(Selector, KeepsACardsPiecesWithinItsSlots) {
  Job job(kCardRoundTrip);
  job.run(8, 100us);
  EXPECT_EQ(job.piece_bytes(), 64 * kKiB);
}

TEST(Selector, GrowsPiecesOnAFastSocket) {
  Job slow(kSocketRoundTrip);
  slow.run(8, 16ms);
  EXPECT_EQ(slow.piece_bytes(), 64 * kKiB);
  Job fast(kSocketRoundTrip);
  fast.run(8, 2500us);
  EXPECT_EQ(fast.piece_bytes(), 256 * kKiB);
}

TEST(Selector, FollowsTheSkewDuringARun) {
  Job job(kTunnelRoundTrip);
  job.run(8, 55ms);
  EXPECT_EQ(job.piece_bytes(), 128 * kKiB);
  job.run(8, 40ms, /*margin=*/60ms);
  EXPECT_EQ(job.piece_bytes(), 64 * kKiB);
  job.run(8, 55ms, /*margin=*/2ms);
  EXPECT_EQ(job.piece_bytes(), 128 * kKiB);
}

TEST(Selector, FollowsTheQueuesDuringARun) {
  Job job(kTunnelRoundTrip);
  job.run(8, 55ms);
  job.run(8, 55ms + 150ms);
  EXPECT_LE(job.piece_bytes(), 44 * kKiB);
  job.run(8, 55ms);
  EXPECT_EQ(job.piece_bytes(), 128 * kKiB);
}

TEST(Selector, DoesNotShortenPiecesInATunnelBecauseManyRanksAreSlow) {
  Job crowded(kTunnelRoundTrip, 270, {}, 30);
  crowded.run(20, 600ms, /*margin=*/400ms);
  EXPECT_GT(crowded.piece_bytes(), 88 * kKiB);
  Job roomy(kTunnelRoundTrip, 32, {}, 2);
  roomy.run(20, 600ms, /*margin=*/400ms);
  EXPECT_EQ(roomy.piece_bytes(), 16 * kKiB);
}

TEST(Selector, DoesNotChaseNoiseOrStalls) {
  std::mt19937_64 random(1);
  // The second is as near to one piece size as to the next.
  for (const Duration usual : {50ms, 68ms}) {
    Job job(kTunnelRoundTrip);
    job.run(8, usual);
    const uint64_t chosen = job.piece_bytes();
    for (int call = 0; call < 2000; ++call) {
      const int stall = call % 7 == 0 ? 5 : 1;
      job.run(1, usual * stall * std::uniform_int_distribution(92, 110)(random) / 100);
      ASSERT_EQ(job.piece_bytes(), chosen) << call;
    }
  }
}

TEST(Selector, TimesAVectorOfSeveralOperationsAsAWhole) {
  Job job(kTunnelRoundTrip);
  job.run(8, 16 * 55ms, 0us, 64 * kMiB);
  EXPECT_EQ(job.piece_bytes(64 * kMiB), 128 * kKiB);
}

TEST(Selector, LeavesAForcedPlanAlone) {
  Job job(kTunnelRoundTrip, 256,
          {.piece_bytes = 4096, .row_nodes = 32, .piece_forced = true, .row_forced = true});
  job.run(8, 55ms);
  EXPECT_EQ(job.piece_bytes(), 4096);
  EXPECT_EQ(job.operation_of(4 * kMiB).plan.row_nodes, 32);
}

}  // namespace
}  // namespace lc::protocol
