#include "protocol/stats/comm_stats.hpp"

#include <gmock/gmock.h>

#include <map>
#include <random>

namespace lc::protocol {
namespace {

using namespace std::chrono_literals;

// A node whose two ranks came `lead` apart, the later one `ago`.
Observation node_saw(Rank rank, Duration ago, Duration lead, Duration stride = 1s) {
  return {
      .arrivals = {
          .last = -ago, .stride = stride, .after_ranks = lead, .after_first = lead, .rank = rank}};
}

TEST(Arrivals, MergeAcrossClocksThatDiffer) {
  Observer leader;
  leader.add(1000s, node_saw(1, 50us, 5us));          // At -55 and -50 us.
  leader.add(1000s + 300us, node_saw(3, 0us, 20us));  // At 280 and 300 us.
  Observer witness;
  witness.add(7s, node_saw(5, 210us, 1us));  // At 99 and 100 us.
  witness.add(7s, leader.at(1000s + 310us));

  const Arrivals all = witness.at(8s).arrivals;
  EXPECT_EQ(all.rank, 3);
  EXPECT_EQ(all.rank_cost(), 20us);
  EXPECT_EQ(all.node_cost(), 200us);
  EXPECT_EQ(all.longest_wait(), 355us);
}

TEST(Arrivals, OneDelayCountsOnceForOperationsInARow) {
  const std::vector<uint32_t> nodes{0, 0, 1, 1};
  CommStats stats{};
  for (const Duration stride : {1500us, 2us, 3us}) {
    Observer witness;
    witness.add(0s, node_saw(1, 400us, 1us));
    witness.add(0s, node_saw(2, 0us, 401us, stride));
    stats.add(Layout(nodes), witness.at(0s), 10us);
  }
  const HeavyHitters::Row& row = stats.late_ranks.rows()[0];
  EXPECT_EQ(row.key, 2);
  EXPECT_EQ(row.score.times, 1);
  EXPECT_EQ(row.score.total, 400us);
  EXPECT_EQ(stats.late_nodes.rows()[0].key, 1);
  EXPECT_EQ(stats.waited, 401us);
}

TEST(CommStats, ListsEveryRelievedNodeAndSlowOnesFirst) {
  using Cause = Observation::Relieved::Cause;
  const Layout layout(std::vector<uint32_t>{0, 1, 2});
  CommStats stats{};
  for (const uint8_t lot : {10, 30, 40}) {
    Observer witness;
    witness.add(0s, {.relieved = {.node = 1, .lot = lot, .cause = Cause::kLate}});
    witness.add(0s, {.relieved = {2, 250, 20, Cause::kSlowLink}});
    stats.add(layout, witness.at(0s), 10us);
  }
  stats.add(layout, {.relieved = {3, 250, 20, Cause::kSlowLink}}, 10us);
  EXPECT_THAT(stats.relieved_nodes(),
              testing::ElementsAre(testing::FieldsAre(2, Cause::kSlowLink, 1, 2.5),
                                   testing::FieldsAre(1, Cause::kLate, 2, 0)));
}

TEST(CommStats, KeepsTheLongestQueueAndIgnoresStrangers) {
  const std::vector<uint32_t> nodes{0, 1};
  Observer witness;
  witness.add(0s, {.queue = {3ms, 1}});
  witness.add(0s, {.queue = {1ms, 0}});
  CommStats stats{};
  stats.add(Layout(nodes), witness.at(0s), 10us);
  Observation hostile = node_saw(2, Duration::max(), Duration::max(), Duration::max());
  hostile.queue = {1s, 2};
  stats.add(Layout(nodes), hostile, 10us);

  EXPECT_EQ(stats.waited, 0s);
  EXPECT_EQ(stats.queues.rows()[0].key, 1);
  EXPECT_EQ(stats.queues.rows()[0].score.total, 3ms);
  EXPECT_EQ(stats.queues.rows()[1].score.times, 0);
}

TEST(CommStats, AQueueIsNotTakenForALateNode) {
  const std::vector<uint32_t> nodes{0, 0, 1, 1};
  Observer witness;
  witness.add(0s, node_saw(1, 0us, 1us));
  Observation delayed = node_saw(3, 0us, 1us);
  delayed.queue = {3ms, 0};
  witness.add(2ms, delayed);
  CommStats stats{};
  stats.add(Layout(nodes), witness.at(2ms), 10us);

  EXPECT_EQ(stats.late_nodes.rows()[0].score.times, 0);
  EXPECT_EQ(stats.queues.rows()[0].score.total, 3ms);
}

TEST(HeavyHitters, FindTheCulpritsAmong65536RanksAndNeverOverstate) {
  std::mt19937_64 random(1);
  HeavyHitters table{};
  std::map<uint64_t, Duration> truth;
  for (int step = 0; step < 200'000; ++step) {
    // The second culprit starts when the table has long been full.
    const uint64_t culprit = step < 100'000 ? 0 : 40'000;
    const uint64_t rank = random() % 8 == 0 ? culprit : random() % 65'536;
    const Duration cost = (1 + random() % 500) * 1us;
    table.add(rank, cost);
    truth[rank] += cost;
  }
  for (const HeavyHitters::Row& row : table.rows()) EXPECT_LE(row.score.total, truth[row.key]);
  for (const uint64_t culprit : {0, 40'000}) {
    const auto* row = std::ranges::find(table.rows(), culprit, &HeavyHitters::Row::key);
    ASSERT_NE(row, table.rows().end());
    EXPECT_GT(row->score.total, 0.99 * truth[culprit]);
  }
}

}  // namespace
}  // namespace lc::protocol
