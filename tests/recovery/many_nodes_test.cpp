// Recovery among more nodes than the committee has seats.

#include "recovery/narrow_job.hpp"

namespace lc::protocol::recovery {
namespace {

// Their heartbeats alone come to 12 datagrams in a millisecond.
TEST(ManyNodes, ThatShareFewCoresHaveTheVerdictInTime) {
  NarrowJob job(200, 1);
  job.most_datagrams_in_a_ms = 30;
  job.stopped = {100};
  job.run(2s);
  size_t verdicts = 0;
  for (JobRank rank = 0; rank < 200; ++rank) verdicts += job.verdicts_at(rank, 100);
  EXPECT_EQ(verdicts, 199);
}

// Their heartbeats alone come to 4 datagrams in a millisecond.
TEST(ManyNodes, ThatShareASlowSwitchHaveTheVerdictInTime) {
  NarrowJob job(64, 1);
  job.switched_in_a_ms = 9;
  job.stopped = {7, 8, 9, 10, 11, 13, 14, 15, 16, 17};
  job.at(6).raise(mix(0), {LC_CAUSE_LOST, {7}}, 300ms);
  job.run(2s);
  for (JobRank rank = 0; rank < 64; ++rank) {
    if (job.stopped.contains(rank)) continue;
    ASSERT_TRUE(job.outcome_at(rank).agreed);
    ASSERT_TRUE(std::ranges::equal(job.outcome_at(rank).complaint.blamed, job.stopped));
  }
}

TEST(ManyNodes, ReportManyBrokenLinksInShortDatagrams) {
  NarrowJob job(64, 1);
  size_t longest = 0;
  job.drops = [&](JobRank /*from*/, JobRank /*to*/, size_t packet_bytes) {
    longest = std::max(longest, packet_bytes);
    return false;
  };
  job.stopped = {7, 8, 9, 10, 11, 13, 14, 15, 16, 17};
  job.at(6).handle_lost(7, std::string(120, '.'), 300ms);  // As long as the transport's reasons.
  job.run(2s);
  EXPECT_LE(longest, 576);
}

TEST(ManyNodes, TellAllLinksAtOnceOnASlowNetwork) {
  std::vector<JobRank> members(32);
  std::iota(members.begin(), members.end(), 0);
  const auto layout = std::make_shared<Layout>(members);
  NodeMemory memory(*layout, 0);
  const Membership member{1, 0, layout, members, &memory.ledger(), memory.board()};
  member.board().link().lag = 100ms;
  const Timing timing(2s, 60s);
  std::vector<Rank> due;
  Gossip(member, timing).collect_due(false, 1s, due);
  EXPECT_EQ(due.size(), member.overlay().links(0).size());
}

// For a second, with every seat answering.
TEST(ManyNodes, AppealToTheCommitteeNoMoreOftenForBeingMore) {
  const Timing timing(2s, 60s);
  for (const uint32_t nodes : {200, 1000, 4000}) {
    std::vector<JobRank> members(nodes);
    std::iota(members.begin(), members.end(), 0);
    const auto layout = std::make_shared<Layout>(members);
    NodeMemory memory(*layout, 7);
    const Membership member{1, 7, layout, members, &memory.ledger(), memory.board()};
    Gossip gossip(member, timing);
    size_t appeals = 0;
    for (Time now = 1s; now < 2s; now += 1ms) {
      std::vector<Rank> due;
      gossip.collect_due(true, now, due);
      for (const Rank rank : due) {
        gossip.heard(rank, false);
        appeals += gossip.is_linked(rank) ? 0 : 1;
      }
    }
    EXPECT_GT(appeals, 0U);
    EXPECT_LE(appeals * nodes, 37'000U) << nodes;
  }
}

TEST(ManyNodes, SayLittleWhileTheRollCallWaits) {
  NarrowJob job(64, 1);
  job.stopped = {10, 11};
  job.at(0).raise(mix(0), {LC_CAUSE_LOST, {10}}, 300ms);
  job.run(400ms);
  job.datagrams = 0;
  job.run(250ms);
  EXPECT_LE(job.datagrams, 64 * 100);
}

}  // namespace
}  // namespace lc::protocol::recovery
