// What concerns several communicators, or other timeouts. sim/ covers the faults of one.

#include "protocol/supervisor.hpp"

#include <gmock/gmock.h>
#include <malloc.h>

#include <numeric>

#include "base/hash.hpp"
#include "recovery/node_memory.hpp"

namespace lc::protocol::recovery {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// Processes with a node each, on a network without delay, stepped a millisecond at a time.
class Job {
 public:
  explicit Job(uint32_t size, Duration timeout = 2s, Duration path_setup = 0s) {
    for (JobRank self = 0; self < size; ++self)
      processes_.emplace_back(*this, self, Timing(timeout, 60s, path_setup));
  }

  void watch(CommId id, std::vector<JobRank> members, bool starting = false) {
    Comm& comm = comms_[id];
    comm.members = std::move(members);
    const auto layout = std::make_shared<Layout>(comm.members);
    for (Rank rank = 0; rank < comm.members.size(); ++rank) {
      NodeMemory& memory = comm.nodes.emplace_back(*layout, rank);
      if (staying_out.contains(comm.members[rank])) continue;
      at(comm.members[rank])
          .watch({id, rank, layout, comm.members, &memory.ledger(), memory.board(), starting});
    }
  }

  void leave(CommId id) {
    for (const JobRank member : comms_[id].members) at(member).leave(id, now);
    comms_.erase(id);
  }

  void run(Duration span) {
    for (const Time end = now + span; now < end; now += 1ms) {
      for (Process& process : processes_) {
        if (!stopped.contains(process.self)) process.step();
      }
    }
  }

  // As the transport reports data that is held up from now on.
  void run_stalled(JobRank from, JobRank to, Duration span) {
    const Time end = now + span;
    for (run(200ms); now < end; run(100ms)) at(from).handle_stalled(to, now);
  }

  // The datagrams to `process` wait, while the data that is ahead of them arrives.
  void run_behind_queue(JobRank process, Duration span, Duration without_data = 0s) {
    processes_[process].behind_queue = true;
    for (const Time end = now + span; now < end; run(1ms)) at(process).handle_data(now);
    run(without_data);
    processes_[process].behind_queue = false;
  }

  // The same, but the bytes are for other programs, and fill a link of 5 Mbit/s. `meanwhile` is
  // called every 100 ms.
  void run_behind_flood(
      JobRank process, Duration span, const std::function<void()>& meanwhile = [] {}) {
    processes_[process].behind_queue = true;
    for (const Time end = now + span; now < end; run(100ms)) {
      processes_[process].received_bytes += 64 * kKiB;
      meanwhile();
    }
    processes_[process].behind_queue = false;
  }

  bool frozen(CommId id, NodeId node) { return comms_[id].nodes[node].ledger().frozen(); }
  Supervisor& at(JobRank process) { return processes_[process].supervisor; }
  const std::map<CommId, Outcome>& outcomes(JobRank process) {
    return processes_[process].outcomes;
  }

  Time now{0};
  std::set<JobRank> stopped;
  std::set<JobRank> staying_out;              // Of the communicators that are made meanwhile.
  std::set<std::pair<JobRank, JobRank>> cut;  // From, to.
  uint64_t datagrams = 0;

 private:
  struct Comm {
    std::vector<JobRank> members;
    std::deque<NodeMemory> nodes;
  };

  struct Process : DatagramSink {
    Process(Job& owner, JobRank rank, const Timing& timing)
        : job(owner),
          self(rank),
          supervisor(
              timing, *this, Time(0), [](JobRank) { return false; }, {},
              [this] { return received_bytes; }) {}

    void send(JobRank to, ByteView datagram) override {
      ++job.datagrams;
      if (job.cut.contains({self, to})) return;
      job.processes_[to].socket.emplace_back(self, Bytes(datagram.begin(), datagram.end()));
    }

    void step() {
      if (!behind_queue) {
        for (const auto& [from, datagram] : std::exchange(socket, {}))
          supervisor.handle_datagram(from, datagram, job.now);
      }
      supervisor.advance(job.now);
      for (auto& [id, outcome] : supervisor.take_outcomes()) {
        EXPECT_TRUE(outcomes.emplace(id, std::move(outcome)).second);
      }
    }

    Job& job;
    JobRank self;
    Supervisor supervisor;
    std::vector<std::pair<JobRank, Bytes>> socket;
    bool behind_queue = false;
    uint64_t received_bytes = 0;
    std::map<CommId, Outcome> outcomes;
  };

  std::map<CommId, Comm> comms_;
  std::deque<Process> processes_;
};

TEST(Supervisor, HeartbeatsThatWaitBehindDataRaiseNoAlarm) {
  for (const uint32_t size : {2, 5}) {
    Job job(size);
    std::vector<JobRank> members(size);
    std::iota(members.begin(), members.end(), 0);
    job.watch(1, members);
    job.run(1s);
    job.run_behind_queue(1, 1200ms);
    job.run(3s);
    for (const JobRank rank : members) EXPECT_FALSE(job.frozen(1, rank));
  }
}

// What arrives behind a lost packet cannot be read.
TEST(Supervisor, NorIfTheDataStopsFirst) {
  Job job(2);
  job.watch(1, {0, 1});
  job.run(1s);
  job.run_behind_queue(1, 550ms, 600ms);
  job.run(3s);
  EXPECT_FALSE(job.frozen(1, 1));
}

// A queue of 1.1 s that has had no room for 0.4 s, and holds other nodes' data and
// acknowledgements.
TEST(Supervisor, NorDoHeartbeatsAndProbesThatAFullQueueDrops) {
  Job job(8);
  job.watch(1, {0, 1, 2, 3, 4, 5, 6, 7});
  job.run(1s);
  job.run_behind_flood(1, 1500ms, [&] {
    for (const JobRank sender : {0, 4, 6}) job.at(sender).handle_stalled(1, job.now);
    job.at(1).handle_stalled(4, job.now);
  });
  job.run(3s);
  EXPECT_THAT(job.outcomes(0), IsEmpty());
}

TEST(Supervisor, ADeafNodeOnABusyLinkIsBlamedWithinTheTimeout) {
  Job job(5);
  job.watch(1, {0, 1, 2, 3, 4});
  job.run(1s);
  job.run_behind_flood(1, 1900ms);
  EXPECT_TRUE(job.outcomes(1).contains(1));
  EXPECT_TRUE(job.outcomes(0).at(1).agreed);
  EXPECT_THAT(job.outcomes(0).at(1).complaint.blamed, ElementsAre(1));
}

TEST(Supervisor, DataFromAStoppedPeersKernelDelaysNoErrorBeyondTheTimeout) {
  for (const JobRank survivor : {0, 1}) {
    Job job(2);
    job.watch(1, {0, 1});
    job.run(1s);
    job.stopped = {1 - survivor};
    job.run_behind_queue(survivor, 1850ms);
    ASSERT_TRUE(job.outcomes(survivor).contains(1));
    EXPECT_EQ(job.outcomes(survivor).at(1).agreed, survivor == 0);
  }
}

TEST(Supervisor, ALastHeartbeatThatComesLateDelaysNoErrorBeyondTheTimeout) {
  Job job(2);
  job.watch(1, {0, 1});
  job.run(1s);
  job.run_behind_queue(1, 120ms);
  job.stopped = {0};
  job.run_behind_queue(1, 900ms);
  job.run(1s);
  EXPECT_TRUE(job.outcomes(1).contains(1));
}

TEST(Supervisor, DataDelaysNoAlarmWhileSomePartnerIsHeard) {
  Job job(3);
  job.watch(1, {0, 1, 2});
  job.run(1s);
  job.stopped = {2};
  for (const Time end = job.now + 1400ms; job.now < end; job.run(1ms)) {
    for (const JobRank rank : {0, 1}) job.at(rank).handle_data(job.now);
  }
  EXPECT_TRUE(job.frozen(1, 0));
}

TEST(Supervisor, ALossFailsOnlyTheCommunicatorsThatItTouchesAndBlamesByTheirRanks) {
  Job job(4);
  job.watch(1, {0, 1, 2, 3});
  job.watch(2, {0, 1, 2});
  job.watch(3, {2, 3, 0});
  job.stopped = {3};
  job.at(0).handle_lost(3, "reset", job.now);
  job.run(5s);
  EXPECT_THAT(job.outcomes(0).at(1).complaint.blamed, ElementsAre(3));
  EXPECT_THAT(job.outcomes(2).at(3).complaint.blamed, ElementsAre(1));
  for (const JobRank process : {0, 1, 2}) EXPECT_FALSE(job.outcomes(process).contains(2));
}

// An abort has no roll call, so process 3 is not blamed although it hears nothing.
TEST(Supervisor, ASurvivorWithoutAVerdictDoesNotKeepTheShrinkWaiting) {
  Job job(5);
  job.watch(1, {0, 1, 2, 3, 4});
  job.stopped = {4};
  job.at(3).raise(1, {LC_CAUSE_ABORTED, {4}, ""}, job.now);
  job.cut = {{0, 3}, {1, 3}, {2, 3}};
  job.run(3s);
  ASSERT_FALSE(job.outcomes(3).at(1).agreed);
  ASSERT_THAT(job.outcomes(0).at(1).complaint.blamed, ElementsAre(4));

  job.cut = {};
  job.staying_out = {3};
  job.watch(id_after_shrink(1), {0, 1, 2, 3});
  job.run(2s);
  for (const JobRank process : {0, 1, 2}) {
    const Outcome& outcome = job.outcomes(process).at(id_after_shrink(1));
    EXPECT_TRUE(outcome.agreed);
    EXPECT_THAT(outcome.complaint.blamed, ElementsAre(3));
  }
}

TEST(Supervisor, ItsOwnShrinkMayBeginAMomentAfterTheOthersHaveAskedForIt) {
  for (const Duration delay : {300ms, 1200ms, 1500ms}) {
    Job job(5);
    job.watch(1, {0, 1, 2, 3, 4});
    job.stopped = {4};
    job.at(3).raise(1, {LC_CAUSE_ABORTED, {4}, ""}, job.now);
    job.cut = {{0, 3}, {1, 3}, {2, 3}};
    while (!job.outcomes(3).contains(1) && job.now < 3s) job.run(10ms);

    job.cut = {};
    job.staying_out = {3};
    job.watch(id_after_shrink(1), {0, 1, 2, 3});
    job.run(delay);
    const bool is_in_time = delay < 1300ms;
    EXPECT_EQ(job.frozen(id_after_shrink(1), 0), !is_in_time);
    EXPECT_EQ(job.at(3).begin_overtime(1, job.now), is_in_time);
    job.run(200ms);
    EXPECT_TRUE(!is_in_time || job.at(3).verdict(1));
  }
}

TEST(Supervisor, ItsOwnComplaintsDoNotProlongItsWaitForAVerdict) {
  Job job(3);
  job.watch(1, {0, 1, 2});
  job.run(500ms);
  job.stopped = {0, 1};
  job.run(2s);
  ASSERT_FALSE(job.outcomes(2).at(1).agreed);
  ASSERT_TRUE(job.at(2).begin_overtime(1, job.now));
  job.run(1s);
  job.at(2).handle_lost(0, "refused", job.now, Culprit::kOwnNode);
  job.run_stalled(2, 1, 600ms);
  EXPECT_TRUE(job.at(2).is_in_overtime(1));
  job.run(150ms);
  EXPECT_FALSE(job.at(2).is_in_overtime(1));
}

TEST(Supervisor, AWithdrawalHoldsForLaterShrinksButForNoOtherCommunicator) {
  const CommId grandchild = id_after_shrink(id_after_shrink(1));
  const CommId stranger = mix(1);
  Job job(3);
  job.at(2).withdraw(1);
  job.staying_out = {2};
  job.watch(grandchild, {0, 1, 2});
  job.watch(stranger, {0, 1, 2});
  job.run(2s);
  EXPECT_THAT(job.outcomes(0).at(grandchild).complaint.blamed, ElementsAre(2));
  job.run(10s);
  EXPECT_FALSE(job.outcomes(0).contains(stranger));
}

TEST(Supervisor, AQuarantineOutlastsTheNewsThatOthersHaveGivenUp) {
  Job job(12);
  job.watch(1, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11});
  job.run(1s);
  job.stopped = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};
  job.run(3s);
  job.stopped = {2};  // It has left, and none of its alarms has come.
  job.run(1ms);
  while (job.at(8).in_quarantine()) job.run(1ms);
  EXPECT_TRUE(job.frozen(1, 8));
}

TEST(Supervisor, AQuarantineFollowsOnlyALongPauseAndEndsByItself) {
  Job job(2);
  job.watch(1, {0, 1});
  for (const Duration pause : {1s, 3s}) {
    job.stopped = {0, 1};
    job.run(pause);
    job.stopped = {};
    job.run(1ms);
    EXPECT_EQ(job.at(0).in_quarantine(), pause == 3s);
    job.run(1100ms);
    EXPECT_FALSE(job.at(0).in_quarantine());
  }
  EXPECT_THAT(job.outcomes(0), IsEmpty());
}

TEST(Supervisor, CommunicatorsShareHeartbeats) {
  Job one(4);
  Job many(4);
  one.watch(0, {0, 1, 2, 3});
  for (CommId id = 0; id < 300; ++id) many.watch(id, {0, 1, 2, 3});
  one.run(3s);
  many.run(3s);
  EXPECT_EQ(many.datagrams, one.datagrams);
  EXPECT_THAT(many.outcomes(0), IsEmpty());
}

TEST(Supervisor, ShortLivedCommunicatorsCostNoDatagramsAndBoundedMemory) {
  Job job(3);
  auto churn = [&, id = CommId{0}]() mutable {
    for (int i = 0; i < 5000; ++i) {
      job.watch(++id, {0, 1, 2});
      job.leave(id);
    }
    job.run(200ms);
    return mallinfo2().uordblks;
  };
  const size_t warm_bytes = churn();
  EXPECT_LE(churn(), warm_bytes + 16 * kKiB);
  EXPECT_EQ(job.datagrams, 0);
}

TEST(Supervisor, TheTimeoutScalesEverything) {
  Job job(3, 20s);
  job.watch(1, {0, 1, 2});
  job.stopped = {2};
  job.run(3900ms);
  job.stopped = {};
  job.run(10s);
  EXPECT_THAT(job.outcomes(0), IsEmpty());
  job.stopped = {0, 1};
  job.run(20s);
  EXPECT_FALSE(job.outcomes(2).at(1).agreed);
}

TEST(Supervisor, AProcessThatHasNotStartedGetsTheStartupTimeout) {
  Job job(3);
  job.watch(1, {0, 1, 2}, /*starting=*/true);
  job.stopped = {2};
  job.run(59s);
  EXPECT_THAT(job.outcomes(0), IsEmpty());
  job.run(3s);
  EXPECT_THAT(job.outcomes(0).at(1).complaint.blamed, ElementsAre(2));
}

TEST(Supervisor, AStalledPeerThatAnswersProbesIsNotLost) {
  Job job(16);
  job.watch(1, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15});
  for (int i = 0; i < 50; ++i) {
    job.at(0).handle_stalled(5, job.now);
    job.run(100ms);
  }
  EXPECT_THAT(job.outcomes(0), IsEmpty());
}

TEST(Supervisor, ACutThatHoldsUpNoDataIsNoFault) {
  Job job(4);
  job.watch(1, {0, 1, 2, 3});
  job.cut = {{0, 1}, {1, 0}};
  job.run(30s);
  EXPECT_THAT(job.outcomes(0), IsEmpty());
  job.stopped = {1};
  job.run(1500ms);
  EXPECT_THAT(job.outcomes(0).at(1).complaint.blamed, ElementsAre(1));
}

TEST(Supervisor, OnePathMayStallAgainAndAgain) {
  Job job(4);
  job.watch(1, {0, 1, 2, 3});
  for (int i = 0; i < 5; ++i) {
    job.cut = {{0, 1}, {1, 0}};
    job.run_stalled(0, 1, 1400ms);
    job.cut = {};
    job.run(60ms);
  }
  EXPECT_THAT(job.outcomes(0), IsEmpty());
}

// Rank 0 still hears rank 1, which has no data to send and so no reason to complain.
TEST(Supervisor, ALastingOneWayCutIsFoundByTheEndWhoseDataIsStalled) {
  Job job(4);
  job.watch(1, {0, 1, 2, 3});
  job.cut = {{0, 1}};
  job.run_stalled(0, 1, 1600ms);
  for (const JobRank process : {0, 1, 2, 3}) EXPECT_TRUE(job.outcomes(process).at(1).agreed);
}

TEST(Supervisor, ADeadLinkLeavesTimeForTheVerdictsOfThousandsOfCommunicators) {
  Job job(4);
  job.watch(1, {0, 1, 2, 3});
  for (CommId id = 2; id <= 3000; ++id) job.watch(id << 32, {0});
  job.cut = {{0, 1}};
  job.run_stalled(0, 1, 900ms);
  EXPECT_FALSE(job.frozen(1, 0));
  job.at(0).handle_stalled(1, job.now);
  job.run(250ms);
  EXPECT_TRUE(job.frozen(1, 0));
}

TEST(Supervisor, APeerHasItsWholeSilenceThoughDataToItWasHeldUpBefore) {
  Job job(4);
  job.watch(1, {0, 1, 2, 3});
  job.run(1s);
  job.run_stalled(3, 2, 900ms);
  job.cut = {{3, 2}, {2, 3}};
  job.run_stalled(3, 2, 1300ms);
  job.cut = {};
  job.run(1s);
  EXPECT_FALSE(job.frozen(1, 3));
}

// Until the second fault, the transport's pings have shown that only TCP is cut.
TEST(Supervisor, ASecondFaultDoesNotPutOffTheErrorForAStall) {
  Job job(4);
  job.watch(1, {0, 1, 2, 3});
  job.run(1s);
  job.run_stalled(3, 2, 900ms);
  job.cut = {{3, 0}, {3, 1}, {3, 2}, {0, 3}, {1, 3}, {2, 3}};
  for (const Time start = job.now; job.now < start + 1s; job.run(100ms)) {
    job.at(3).handle_stalled(2, job.now);
    if (job.now == start + 600ms) job.at(3).handle_lost(2, "", job.now, Culprit::kOwnNode);
  }
  EXPECT_TRUE(job.outcomes(3).contains(1));
}

TEST(Supervisor, APathThatIsGivenUpCountsFromTheStartOfItsStall) {
  Job job(2);
  job.watch(1, {0, 1});
  job.run(1s);
  job.run_stalled(1, 0, 1400ms);
  job.cut = {{0, 1}};
  job.at(1).handle_lost(0, "long packets are lost", job.now, Culprit::kPeersNode);
  job.run(500ms);
  EXPECT_TRUE(job.outcomes(1).contains(1));
}

// Ranks 0 and 5 are no partners, so their path is seldom measured.
TEST(Supervisor, AQueueThatIsGoneTakesNoTimeFromAVerdict) {
  Job job(16);
  job.watch(1, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15});
  job.run_stalled(0, 5, 1s);
  job.run_behind_queue(0, 1s);
  job.run(1s);
  ASSERT_THAT(job.outcomes(0), IsEmpty());
  job.cut = {{0, 5}, {5, 0}};
  job.run_stalled(0, 5, 1900ms);
  for (const JobRank process : {0, 1, 15}) EXPECT_TRUE(job.outcomes(process).at(1).agreed);
}

constexpr JobRank kRing = 32;

// A ring in which only the paths of the line are open yet. Its seam lies between 0 and 1.
void watch_with_cold_paths(Job& job) {
  std::vector<JobRank> all(kRing);
  std::iota(all.begin(), all.end(), 0);
  job.watch(1, all);
  for (const JobRank from : all) {
    for (const JobRank to : all) {
      const bool neighbours = (from + 1) % kRing == to || (to + 1) % kRing == from;
      if (!neighbours || from + to == 1) job.cut.insert({from, to});
    }
  }
}

TEST(Supervisor, PathsOffTheLineGetTimeToOpenButNotForEver) {
  for (const Duration path_setup : {0s, 5s}) {
    Job job(kRing, 2s, path_setup);
    watch_with_cold_paths(job);
    job.run(path_setup + 700ms);
    EXPECT_THAT(job.outcomes(7), IsEmpty());
    job.run(1300ms);
    EXPECT_TRUE(job.outcomes(7).contains(1));
  }
}

TEST(Supervisor, OnlyAPathThatNeverOpenedSuggestsTheSettingForThat) {
  for (const bool was_open : {false, true}) {
    Job job(3);
    job.watch(1, {0, 1, 2});
    if (was_open) job.run(1s);
    job.cut = {{0, 2}, {2, 0}, {1, 2}, {2, 1}};
    job.run(2s);
    const std::string& detail = job.outcomes(0).at(1).complaint.detail;
    EXPECT_EQ(detail.find("LATECOMER_PATH_SETUP") == std::string::npos, was_open) << detail;
  }
}

TEST(Supervisor, ALossIsReportedOnTimeWhilePathsOpen) {
  for (const JobRank lost : {0, 1, 2, 17}) {
    Job job(kRing, 2s, 15s);
    watch_with_cold_paths(job);
    job.stopped = {lost};
    job.run(1s);
    // The loss has broken the line, so the news needs the other paths in the end.
    job.cut = {};
    job.run(500ms);
    EXPECT_THAT(job.outcomes(7).at(1).complaint.blamed, ElementsAre(lost));
  }
}

TEST(Supervisor, APartnerThatHasBeenHeardGetsNoMoreTime) {
  Job job(kRing, 2s, 15s);
  watch_with_cold_paths(job);
  const auto all_but_the_line = std::exchange(job.cut, {});
  job.run(1s);
  job.cut = all_but_the_line;
  job.run(2s);
  EXPECT_TRUE(job.outcomes(7).contains(1));
}

TEST(Supervisor, TheLineIsOpenOnceBothNeighboursAreHeard) {
  Job job(kRing, 2s, 15s);
  watch_with_cold_paths(job);
  job.cut.insert({8, 7});
  job.run(300ms);
  EXPECT_TRUE(job.at(0).line_is_open(1));
  EXPECT_FALSE(job.at(7).line_is_open(1));
  job.cut.erase({8, 7});
  job.run(200ms);
  EXPECT_TRUE(job.at(7).line_is_open(1));
}

TEST(Supervisor, OnlyAMemberCanVouch) {
  Job job(3);
  job.watch(1, {0, 1, 2});
  job.watch(2, {0, 1});
  job.cut = {{0, 1}, {1, 0}};
  job.run(2s);
  EXPECT_FALSE(job.outcomes(0).contains(1));
  EXPECT_TRUE(job.outcomes(0).contains(2));
}

TEST(Supervisor, OldGoodbyesDoNotPutOffAnExitThatReportsALoss) {
  Job job(2);
  job.watch(1, {0, 1});
  job.watch(1000, {0, 1});
  job.run(300ms);
  job.leave(1000);
  job.stopped = {0};
  job.run(1750ms);
  ASSERT_TRUE(job.outcomes(1).contains(1));
  job.at(1).leave(1, job.now);
  job.at(1).begin_exit(job.now);
  job.run(150ms);
  EXPECT_TRUE(job.at(1).may_exit());
}

}  // namespace
}  // namespace lc::protocol::recovery
