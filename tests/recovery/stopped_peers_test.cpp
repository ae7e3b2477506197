#include <gmock/gmock.h>

#include "recovery/waiting_job.hpp"

namespace lc::protocol::recovery {
namespace {

using testing::IsEmpty;

void expect_harmless(WaitingJob& job, std::set<JobRank> ranks, Duration span = 4s) {
  job.stopped = std::move(ranks);
  job.run(span);
  job.stopped.clear();
  job.run(2s);
  EXPECT_FALSE(job.any_frozen());
}

TEST(StoppedPeers, AnyRankIsWaitedFor) {
  for (const uint32_t nodes : {1, 2, 3}) {
    WaitingJob job(nodes, 4);
    for (JobRank rank = 0; rank < 4 * nodes; ++rank) expect_harmless(job, {rank});
  }
}

TEST(StoppedPeers, EvenOnceItsSocketIsFullAndWhileDataForItStalls) {
  WaitingJob job(2, 2, {0, 2});
  job.stall = {2, 0};
  expect_harmless(job, {0}, 60s);
}

TEST(StoppedPeers, OneRunningProcessAnswersForItsWholeNode) {
  WaitingJob job(2, 128, {0, 1, 128});
  std::set<JobRank> all_but_one;
  for (JobRank rank = 0; rank < 127; ++rank) all_but_one.insert(rank);
  expect_harmless(job, all_but_one);
}

TEST(StoppedPeers, AnotherAnswersWhenThatOneStops) {
  WaitingJob job(2, 3, {0, 3});
  job.stopped = {0, 1};
  job.run(2s);
  expect_harmless(job, {0, 2});
}

TEST(StoppedPeers, ABriefCutMeanwhileIsHarmless) {
  WaitingJob job(2, 2);
  job.stopped = {0};
  for (Duration wait = 1s; wait < 1300ms; wait += 25ms) {
    job.run(wait);
    job.cut_off = 0;
    job.run(400ms);
    job.cut_off.reset();
  }
  expect_harmless(job, {0});
}

TEST(StoppedPeers, ANodeThatIsStoppedWholeIsLost) {
  WaitingJob job(3, 2);
  job.stopped = {2, 3};
  job.run(2s);
  EXPECT_THAT(job.blamed_by(0), testing::ElementsAre(2, 3));
}

// Whichever of a node's ranks are stopped, and so keep no watch, as long as one is left.
template <typename Check>
void with_every_set_stopped(uint32_t nodes, uint32_t ranks_per_node, Check check) {
  for (uint32_t set = 1; set + 1 < 1U << ranks_per_node; ++set) {
    SCOPED_TRACE(testing::Message() << nodes << " nodes, stopped set " << set);
    WaitingJob job(nodes, ranks_per_node);
    for (JobRank rank = 0; rank < ranks_per_node; ++rank) {
      if ((set >> rank & 1) != 0) job.stopped.insert(rank);
    }
    job.run(2s);
    EXPECT_FALSE(job.any_frozen());
    check(job);
  }
}

TEST(StoppedPeers, AKillIsStillReportedInTime) {
  for (const uint32_t nodes : {1, 3}) {
    with_every_set_stopped(nodes, 5, [](WaitingJob& job) {
      job.killed = {4};
      job.run(2s);
      EXPECT_THAT(job.running_without_an_error(), IsEmpty());
    });
  }
}

TEST(StoppedPeers, SoIsACutOfEitherNode) {
  for (const uint32_t nodes : {2, 5}) {
    for (const NodeId victim : {0, 1}) {
      with_every_set_stopped(nodes, 4, [&](WaitingJob& job) {
        job.cut_off = victim;
        job.run(2s);
        EXPECT_THAT(job.running_without_an_error(), IsEmpty());
      });
    }
  }
}

TEST(StoppedPeers, AndACutOfANodeWhoseWatchersAreAllStopped) {
  for (const uint32_t nodes : {2, 4, 9, 20}) {
    WaitingJob job(nodes, 4);
    const Overlay overlay(nodes, kCommitteeSeats);
    for (uint32_t ring = 0; ring < kHeartbeatRings; ++ring) {
      for (const NodeId node : overlay.heartbeat_links(0, ring))
        job.stopped.insert(4 * node + ring);
    }
    job.run(2s);
    EXPECT_FALSE(job.any_frozen());
    job.cut_off = 0;
    job.run(2s);
    EXPECT_THAT(job.running_without_an_error(), IsEmpty());
  }
}

TEST(StoppedPeers, AndACutWhileItsWatchersAreStoppedOneAfterAnother) {
  for (const Duration gap : {200ms, 400ms, 600ms}) {
    WaitingJob job(2, 12);
    job.stopped = {0, 1, 2, 12, 13, 14};
    job.run(2s);
    job.cut_off = 1;
    JobRank next = 3;
    for (Duration since_cut = gap; since_cut < 2s; since_cut += gap) {
      job.run(gap);
      if (next < 11) job.stopped.insert(next++);
    }
    job.run(2s - (2s - 1ns) / gap * gap);
    EXPECT_THAT(job.running_without_an_error(), IsEmpty());
  }
}

TEST(StoppedPeers, TheDeadlineEndsTheWaitHoweverFarAwayItPasses) {
  for (const JobRank victim : {0, 4}) {
    WaitingJob job(20, 5);
    job.stopped = {victim};
    job.run(2s);
    job.outlast_deadline_on(11, 1);
    job.run(1s);
    EXPECT_THAT(job.running_without_an_error(), IsEmpty());
    EXPECT_THAT(job.blamed_by(99), testing::ElementsAre(victim));
  }
}

TEST(StoppedPeers, AnOperationThatIsOnlySlowOutlastsTheDeadlineAndBriefStops) {
  WaitingJob job(3, 2);
  job.outlast_deadline_on(1, 1);
  expect_harmless(job, {0}, 400ms);
  for (NodeId node = 0; node < 3; ++node) job.ledger_of(node).commit_through(1);
  expect_harmless(job, {0});
}

TEST(KernelProbing, BeginsAfreshOnceARunningNodeWouldBeHeard) {
  struct Mute : DatagramSink {
    void send(JobRank /*to*/, ByteView /*datagram*/) override {}
  } sink;
  const Timing timing(2s, 60s);
  const std::vector<uint32_t> node_of{0, 1};
  bool has_spoken = false;
  const auto probe = [&](uint32_t /*node*/, Time now) {
    has_spoken |= now < 100ms;  // It is stopped only then.
    return has_spoken ? std::nullopt : std::optional(now);
  };
  StoppedPeers peers(timing, sink,
                     {true, 0, node_of, {}, probe, [&](uint32_t /*node*/) { has_spoken = false; }});
  peers.handle_own_pause(2s, 0s);
  for (Time now = 0s; now < 300ms; now += timing.probe) peers.check(1, timing.indirect + now, now);
  EXPECT_TRUE(peers.is_suspended(1, 300ms));
}

}  // namespace
}  // namespace lc::protocol::recovery
