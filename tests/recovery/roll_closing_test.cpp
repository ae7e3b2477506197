// A roll call that runs to its end.

#include <gmock/gmock.h>

#include "recovery/narrow_job.hpp"

namespace lc::protocol::recovery {
namespace {

bool is_deaf(JobRank rank) { return rank >= 3 && rank <= 5; }

// No healthy node accuses the middle one. Their first alarms are lost, so all three give up before
// the roll call ends.
TEST(RollClosing, DeafNodesThatGiveUpAreBlamedLikeAnyThatAreCutOff) {
  NarrowJob job(9, 1);
  bool mute = false;
  job.drops = [&](JobRank from, JobRank to, size_t /*bytes*/) {
    return is_deaf(to) || (mute && is_deaf(from));
  };
  job.run(1200ms);
  mute = true;
  job.run(80ms);
  mute = false;
  job.run(620ms);
  for (const JobRank rank : {0, 1, 2, 6, 7, 8}) {
    EXPECT_TRUE(job.outcome_at(rank).agreed);
    EXPECT_THAT(job.outcome_at(rank).complaint.blamed, testing::ElementsAre(3, 4, 5));
  }
  for (const JobRank rank : {3, 4, 5}) EXPECT_FALSE(job.outcome_at(rank).agreed);
}

TEST(RollClosing, AQuorumThatIsPausedMeanwhileSharesTheirError) {
  NarrowJob job(9, 1);
  job.drops = [](JobRank /*from*/, JobRank to, size_t /*bytes*/) { return is_deaf(to); };
  job.run(1500ms);
  job.stopped = {0, 1, 2, 6, 7, 8};
  job.run(1s);
  job.stopped = {};
  job.run(1s);
  for (JobRank rank = 0; rank < 9; ++rank) EXPECT_FALSE(job.outcome_at(rank).agreed);
}

// Nodes 4 and 5 of seven have lost TCP. The first to give up is 4, on its link to 1.
TEST(RollClosing, AStalledNodeIsNotBlamedForTheComplaintOfOneThatIsCutOff) {
  NarrowJob job(7, 1);
  for (int report = 0; report < 9; ++report) {
    job.run(report == 0 ? 200ms : 100ms);
    for (const JobRank cut_off : {4, 5}) {
      for (const JobRank peer : {0, 1, 2, 3, 6}) job.at(cut_off).handle_stalled(peer, job.now());
    }
  }
  job.stopped = {1};
  job.at(4).handle_lost(1, "datagrams pass, but TCP does not", job.now(), Culprit::kPeersNode);
  job.run(900ms);
  EXPECT_TRUE(job.outcome_at(0).agreed);
  EXPECT_THAT(job.outcome_at(0).complaint.blamed, testing::ElementsAre(4, 5));
}

TEST(RollClosing, NobodyIsBlamedWhileAnswersKeepComing) {
  constexpr uint32_t kNodes = 20;
  constexpr Seats kAll = (1 << kNodes) - 1;
  std::vector<uint32_t> labels(kNodes);
  std::iota(labels.begin(), labels.end(), 0);
  const Membership member{1, 0, std::make_shared<Layout>(labels)};
  const Timing timing(2s, 60s);
  Coordinator coordinator(member, timing);
  RecoveryState known{.ceiling = 0, .urgent = true, .awake = kAll, .ballot = ballot_after(0, 0)};
  for (uint32_t step = 0; step < 2 * kNodes && known.proposed == 0; ++step) {
    known.present.insert(std::min(step, kNodes - 2));
    known.promised = kAll;
    coordinator.step(known, true, step * 50ms);
  }
  EXPECT_THAT(known.proposal.complaint.blamed, testing::ElementsAre(kNodes - 1));
}

}  // namespace
}  // namespace lc::protocol::recovery
