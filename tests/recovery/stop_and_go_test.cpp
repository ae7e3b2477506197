// Processes that are paused, or starved of a core, again and again.

#include "recovery/waiting_job.hpp"

namespace lc::protocol::recovery {
namespace {

bool is_inquiry(const Message& message) { return std::holds_alternative<Inquiry>(message); }

void pause_all(WaitingJob& job, JobRank ranks) {
  for (JobRank rank = 0; rank < ranks; ++rank) job.stopped.insert(rank);
  job.run(1600ms);
  job.stopped.clear();
}

TEST(StopAndGo, TheWordOfAllNodesEndsARepeatedQuarantine) {
  for (const auto& [nodes, ranks_per_node] : {std::pair(2U, 1U), {5U, 4U}, {150U, 2U}}) {
    WaitingJob job(nodes, ranks_per_node);
    const JobRank ranks = nodes * ranks_per_node;
    pause_all(job, ranks);
    for (int slice = 0; slice < 3; ++slice) {
      job.run(400ms);
      pause_all(job, ranks);
      job.run(300ms);
      for (JobRank rank = 0; rank < ranks; ++rank) ASSERT_FALSE(job.at(rank).in_quarantine());
    }
    EXPECT_FALSE(job.any_frozen());
  }
}

// Node 3 has given up, and nothing of that gets through.
TEST(StopAndGo, TheWordOfAQuorumDoesNot) {
  WaitingJob job(8, 2);
  pause_all(job, 16);
  job.run(300ms);
  pause_all(job, 16);
  job.ledger_of(3).freeze();
  job.drops = [](JobRank from, const Message& message) {
    return from / 2 == 3 && !is_inquiry(message);
  };
  do {
    job.run(5ms);
  } while (job.at(0).in_quarantine());
  EXPECT_TRUE(job.ledger_of(0).frozen());
}

TEST(StopAndGo, HundredsOfNodesEndItTooUnlessOneIsFrozen) {
  constexpr JobRank kRanks = 600;
  WaitingJob job(kRanks / 2, 2);
  const auto quarantined_after_a_pause = [&] {
    pause_all(job, kRanks);
    job.run(600ms);
    JobRank count = 0;
    for (JobRank rank = 0; rank < kRanks; ++rank) count += job.at(rank).in_quarantine() ? 1 : 0;
    return count;
  };
  EXPECT_EQ(quarantined_after_a_pause(), kRanks);
  int steps = 0;
  job.drops = [&](JobRank, const Message& message) {
    return std::holds_alternative<Step>(message) && ++steps % 101 == 0;
  };
  EXPECT_EQ(quarantined_after_a_pause(), 0);
  EXPECT_EQ(quarantined_after_a_pause(), 0);
  job.ledger_of(171).freeze();
  job.drops = [](JobRank, const Message& message) {
    return std::holds_alternative<StateGossip>(message);
  };
  EXPECT_EQ(quarantined_after_a_pause(), kRanks - 2);
}

TEST(StopAndGo, ALargeJobNeedsOnlyOneRankOfEachNodeToGetACore) {
  constexpr JobRank kRanks = 300;
  WaitingJob job(kRanks / 3, 3);
  for (JobRank slice = 0; slice < 4; ++slice) {
    job.starved.clear();
    for (JobRank rank = 0; rank < kRanks; ++rank) {
      if (slice > 0 && rank % 3 != (rank / 3 + slice) % 3) job.starved.insert(rank);
    }
    pause_all(job, kRanks);
    job.run(700ms);
    for (const JobRank rank : job.running_without_an_error())
      ASSERT_EQ(job.at(rank).in_quarantine(), slice == 0) << slice << ", rank " << rank;
  }
  EXPECT_FALSE(job.any_frozen());
}

TEST(StopAndGo, NorDoesAnAnswerFromBeforeThePause) {
  WaitingJob job(3, 1);
  std::vector<Bytes> answers;
  job.drops = [&](JobRank from, const Message& message) {
    if (from == 1 && is_inquiry(message) && std::get<Inquiry>(message).is_answer)
      answers.push_back(encode(message));
    return from == 1 && is_inquiry(message);
  };
  for (int slice = 0; slice < 3; ++slice) {
    job.run(300ms);
    pause_all(job, 3);
  }
  const std::vector<Bytes> stale = answers;
  ASSERT_FALSE(stale.empty());
  job.run(5ms);
  for (const Bytes& answer : stale) job.at(0).handle_datagram(1, answer, job.now());
  job.run(100ms);
  EXPECT_TRUE(job.at(0).in_quarantine());
}

// Its socket must have room for the verdict, since nobody is left to ask.
TEST(StopAndGo, InquiriesDoNotCrowdOutTheVerdictOnARankThatStaysPaused) {
  for (const JobRank ranks : {8U, 16U, 64U, 150U, 400U}) {
    WaitingJob job(ranks, 1);
    job.socket_datagrams = 500;  // With Linux's usual net.core.rmem_max.
    pause_all(job, ranks);
    for (int slice = 0; slice < 3; ++slice) {
      job.run(50ms);
      pause_all(job, ranks);
      job.stopped = {5};
    }
    job.run(2s);
    ASSERT_EQ(job.blamed_by(0), std::vector<Rank>{5});
    for (JobRank rank = 0; rank < ranks; ++rank) job.killed.insert(rank);
    job.killed.erase(5);
    job.stopped.clear();
    job.run(100ms);
    EXPECT_EQ(job.blamed_by(5), std::vector<Rank>{5}) << ranks << " nodes";
  }
}

// The rank runs for a moment, too late for its proxy to be needed and too soon to find a probe.
// What it sends then is lost, and so are the next four heartbeats from its node.
TEST(StopAndGo, AStarvedRankOutlastsAFewLostHeartbeats) {
  for (Duration phase = 0ms; phase < 100ms; phase += 5ms) {
    WaitingJob job(2, 2);
    job.run(phase);
    job.starved = {2};
    job.run(100ms);
    int lost = 0;
    job.drops = [&](JobRank from, const Message& message) {
      const auto* proxy = std::get_if<ProxyHeartbeat>(&message);
      return from == 2 || (proxy != nullptr && ++lost <= 4);
    };
    job.starved = {};
    job.run(5ms);
    job.starved = {2};
    job.run(2s);
    ASSERT_FALSE(job.any_frozen());
  }
}

}  // namespace
}  // namespace lc::protocol::recovery
