// When the roll closes, and whom it then blames.

#include <gmock/gmock.h>

#include <numeric>

#include "protocol/supervisor.hpp"
#include "recovery/node_memory.hpp"

namespace lc::protocol::recovery {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::ElementsAreArray;

constexpr uint32_t kNodes = 5;
constexpr uint32_t kRanksPerNode = 6;  // More than there are heartbeat rings.

std::vector<Rank> ranks_on(NodeId node) {
  std::vector<Rank> ranks(kRanksPerNode);
  std::iota(ranks.begin(), ranks.end(), node * kRanksPerNode);
  return ranks;
}

std::shared_ptr<Layout> make_layout() {
  std::vector<uint32_t> labels;
  for (NodeId node = 0; node < kNodes; ++node) labels.insert(labels.end(), kRanksPerNode, node);
  return std::make_shared<Layout>(labels);
}

// A job behind queues, stepped a millisecond at a time.
class QueuedJob {
 public:
  explicit QueuedJob(Duration delay, std::optional<Rank> not_joined = {}, Duration age = 1s)
      : members_(size_t{kNodes} * kRanksPerNode) {
    delays_to.assign(members_.size(), delay);
    std::iota(members_.begin(), members_.end(), 0);
    const std::shared_ptr<Layout> layout = make_layout();
    for (NodeId node = 0; node < kNodes; ++node) memories_.emplace_back(*layout, node);
    for (const JobRank rank : members_) {
      NodeMemory& memory = memories_[layout->node_of(rank)];
      Supervisor& supervisor = processes_.emplace_back(*this, rank).supervisor;
      if (rank == not_joined) continue;
      supervisor.advance(now_);  // The watchdog is older than any communicator.
      supervisor.watch({1, rank, layout, members_, &memory.ledger(), memory.board(), false});
    }
    run(age);
  }

  void run(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += 1ms) {
      for (Process& process : processes_) {
        if (!stopped.contains(process.self)) process.step();
      }
    }
  }

  void stop(const std::vector<Rank>& ranks) { stopped.insert(ranks.begin(), ranks.end()); }

  void withdraw(Rank rank) { processes_[rank].supervisor.withdraw(id_before_shrink(1)); }

  // From now on, each rank that has its verdict goes on without `lost`.
  void shrink_without(Rank lost) {
    std::vector<uint32_t> labels;
    for (const JobRank rank : members_) {
      if (rank == lost) continue;
      survivors_.push_back(rank);
      labels.push_back(rank / kRanksPerNode);
    }
    shrunk_ = std::make_shared<Layout>(labels);
    for (NodeId node = 0; node < kNodes; ++node) memories_.emplace_back(*shrunk_, node);
  }

  void commit_after_shrink(NodeId node) { memories_[kNodes + node].ledger().commit(1); }

  void lose_connection(Rank to) { processes_[0].supervisor.handle_lost(to, "reset", now_); }

  // Nothing, unless `rank` has a verdict.
  std::vector<Rank> blamed_by(Rank rank) const {
    const std::optional<Outcome>& outcome = processes_[rank].outcome;
    return outcome && outcome->agreed ? outcome->complaint.blamed : std::vector<Rank>{};
  }

  bool has_error(Rank rank) const { return processes_[rank].outcome.has_value(); }

  std::set<Rank> stopped;
  std::set<Rank> awaiting_a_core;  // As the kernel tells it.
  std::optional<NodeId> deaf;
  std::set<NodeId> dead_link;            // Its two ends.
  std::optional<NodeId> busy;            // Data keeps arriving there.
  std::vector<Duration> delays_to;       // By rank, from other nodes.
  std::map<Rank, Duration> delays_from;  // On top of that.
  size_t indirect_probes = 0;
  std::set<Rank> gossipers;
  RecoveryState gossip;  // All that was said about the roll.

 private:
  struct Process : DatagramSink {
    Process(QueuedJob& owner, JobRank rank)
        : job(owner),
          self(rank),
          supervisor(Timing(2s, 60s), *this, Time(0),
                     [this](JobRank other) { return job.awaiting_a_core.contains(other); }) {}

    void send(JobRank to, ByteView datagram) override {
      const Message message = decode_message(datagram).value();
      if (const auto* heard = std::get_if<StateGossip>(&message)) {
        if (to / kRanksPerNode != self / kRanksPerNode) job.gossipers.insert(self);
        job.gossip.accusations.insert(heard->state.accusations);
        job.gossip.ballot = std::max(job.gossip.ballot, heard->state.ballot);
      }
      job.indirect_probes += std::holds_alternative<IndirectProbe>(message) ? 1 : 0;
      const bool remote = to / kRanksPerNode != self / kRanksPerNode;
      if (remote && to / kRanksPerNode == job.deaf) return;
      if (job.dead_link == std::set{self / kRanksPerNode, to / kRanksPerNode}) return;
      job.processes_[to].socket.emplace(
          job.now_ + (remote ? job.delays_to[to] + job.delays_from[self] : 0s),
          std::pair(self, Bytes(datagram.begin(), datagram.end())));
    }

    void step() {
      while (!socket.empty() && socket.begin()->first <= job.now_) {
        const auto [from, datagram] = socket.extract(socket.begin()).mapped();
        supervisor.handle_datagram(from, datagram, job.now_);
      }
      if (self / kRanksPerNode == job.busy) supervisor.handle_data(job.now_);
      supervisor.advance(job.now_);
      for (auto& [id, each] : supervisor.take_outcomes()) {
        outcome = std::move(each);
        if (job.shrunk_ && id == 1) shrink();
      }
    }

    void shrink() {
      const Rank rank = std::ranges::find(job.survivors_, self) - job.survivors_.begin();
      NodeMemory& memory = job.memories_[kNodes + self / kRanksPerNode];
      outcome.reset();
      supervisor.watch({id_after_shrink(1), rank, job.shrunk_, job.survivors_, &memory.ledger(),
                        memory.board(), false});
    }

    QueuedJob& job;
    JobRank self;
    Supervisor supervisor;
    std::multimap<Time, std::pair<JobRank, Bytes>> socket;
    std::optional<Outcome> outcome;
  };

  std::vector<JobRank> members_;
  std::vector<JobRank> survivors_;
  std::shared_ptr<Layout> shrunk_;
  std::deque<NodeMemory> memories_;
  std::deque<Process> processes_;
  Time now_{0};
};

TEST(RollCall, ALostNodeIsNotWaitedFor) {
  QueuedJob job(1ms);
  job.stop(ranks_on(2));
  job.run(1450ms);
  EXPECT_THAT(job.blamed_by(0), ElementsAreArray(ranks_on(2)));
}

TEST(RollCall, ALostNodeIsAgreedOnBehindLongQueues) {
  QueuedJob job(170ms);
  job.stop(ranks_on(2));
  job.run(2s);
  for (const Rank rank : {0, 11, 18, 29}) {
    EXPECT_THAT(job.blamed_by(rank), ElementsAreArray(ranks_on(2)));
  }
}

TEST(RollCall, SoIsANodeThatCanOnlySend) {
  QueuedJob job(170ms);
  job.deaf = 2;
  job.run(2s);
  for (const Rank rank : {0, 11, 18, 29}) {
    EXPECT_THAT(job.blamed_by(rank), ElementsAreArray(ranks_on(2)));
  }
}

// That rank has not joined yet, and so says nothing unless it is asked.
TEST(RollCall, ANodeWithOneRankLeftIsNotAccused) {
  QueuedJob job(1ms, 17);
  job.stop({12, 13, 14, 15, 16});
  job.run(2s);
  EXPECT_EQ(job.gossip.accusations, Accusations());
  EXPECT_THAT(job.blamed_by(0), ElementsAre(12, 13, 14, 15, 16));
}

TEST(RollCall, ANodeThatWasPausedDoesNotReturnAccusations) {
  QueuedJob job(20ms);
  job.stop(ranks_on(1));
  job.stop(ranks_on(3));
  job.run(1300ms);
  job.stopped = {};
  job.run(1s);
  EXPECT_THAT(job.gossip.accusations.singled_out(), ElementsAre(1, 3));
}

// Its answer comes after the roll's time has run out, but before the promises that follow.
TEST(RollCall, RanksThatHaveWithdrawnAreNotExcusedAsStarved) {
  QueuedJob job(1ms);
  for (const Rank rank : {0, 7, 16}) job.withdraw(rank);
  job.awaiting_a_core = {7, 16};
  job.run(2s);
  EXPECT_THAT(job.blamed_by(1), ElementsAre(0, 7, 16));
}

TEST(RollCall, ASlowAnswerIsWaitedFor) {
  QueuedJob job(70ms);
  for (const Rank rank : ranks_on(3)) job.delays_to[rank] = 390ms;
  job.run(1s);
  job.stop(ranks_on(1));
  job.run(2500ms);
  EXPECT_THAT(job.blamed_by(0), ElementsAreArray(ranks_on(1)));
}

// The highest rank's ballot wins.
TEST(RollCall, AnOwnerBehindTheLongestQueueKeepsItsBallot) {
  QueuedJob job(5ms);
  for (const Rank rank : ranks_on(4)) job.delays_to[rank] = 150ms;
  job.run(1s);
  job.stop(ranks_on(2));
  job.run(2s);
  EXPECT_THAT(job.blamed_by(0), ElementsAreArray(ranks_on(2)));
  EXPECT_EQ(round_of(job.gossip.ballot), 1);
  EXPECT_EQ(owner_of(job.gossip.ballot) / kRanksPerNode, 4);
}

// Whether rank 0, with the promises in hand, proposes before the roll's time has run out.
bool closes_early(const std::set<NodeId>& absent, const Accusations& accusations) {
  const Membership member{1, 0, make_layout()};
  const Timing timing(2s, 60s);
  RecoveryState known{.ceiling = 0,
                      .urgent = true,
                      .awake = 0b11111,
                      .accusations = accusations,
                      .ballot = ballot_after(0, 0),
                      .promised = 0b11111};
  for (NodeId node = 0; node < kNodes; ++node) {
    if (!absent.contains(node)) known.present.insert(RankSet(ranks_on(node)));
  }
  Coordinator(member, timing).step(known, true, Time(0));
  return known.proposed != 0;
}

TEST(RollCall, ItTakesTwoAccusersThatArePresent) {
  Accusations accusations;
  accusations.insert(2, Side::kBefore);
  EXPECT_FALSE(closes_early({2}, accusations));
  accusations.insert(2, Side::kAfter);
  EXPECT_TRUE(closes_early({2}, accusations));
  EXPECT_FALSE(closes_early({2, 4}, accusations));
  for (const Side side : kSides) accusations.insert(3, side);
  EXPECT_TRUE(closes_early({2}, accusations));
  EXPECT_FALSE(closes_early({2, 3}, accusations));
}

// Slowly enough for no heartbeat to be missed.
void build_queue(QueuedJob& job, NodeId node, Duration longest) {
  for (Duration delay = 50ms; delay <= longest; delay += 50ms) {
    for (const Rank rank : ranks_on(node)) job.delays_to[rank] = delay;
    job.run(200ms);
  }
}

TEST(RollCall, ANodeBehindAQueueIsNotBlamedAndHasTheVerdictInTime) {
  for (const NodeId queued : {1, 3}) {
    QueuedJob job(1ms);
    build_queue(job, queued, 1200ms);
    job.stop({12});
    job.lose_connection(12);
    job.run(1900ms);
    for (const Rank rank : {0U, ranks_on(queued).front(), ranks_on(queued).back()})
      EXPECT_THAT(job.blamed_by(rank), ElementsAreArray({12}));
  }
}

// Only one of the dead ranks is a suspect, so the roll call takes its full time.
TEST(RollCall, NorDoesItTakeTheBallotAway) {
  for (const Duration queue : {400ms, 600ms, 800ms, 900ms, 1000ms}) {
    SCOPED_TRACE(queue / 1ms);
    QueuedJob job(1ms);
    build_queue(job, 4, queue);
    job.stop({12, 13});
    job.lose_connection(12);
    job.run(1200ms);
    EXPECT_THAT(job.blamed_by(0), ElementsAre(12, 13));
    job.run(700ms);
    if (queue <= 600ms) {
      EXPECT_THAT(job.blamed_by(29), ElementsAre(12, 13));
    }
  }
}

// Nodes 0 and 3 are no quorum without node 4.
TEST(RollCall, AVerdictThatIsStillInAQueueDelaysNoError) {
  for (const Duration queue : {300ms, 600ms, 1000ms}) {
    QueuedJob job(1ms);
    build_queue(job, 4, queue);
    job.stop(ranks_on(1));
    job.stop(ranks_on(2));
    job.run(1900ms);
    for (const Rank rank : {0, 18, 29}) EXPECT_TRUE(job.has_error(rank)) << queue / 1ms;
  }
}

// Rank 13 becomes its node's first, and so expects heartbeats that went to rank 12 before.
TEST(RollCall, NorInTheShrinkThatItJoinsLate) {
  QueuedJob job(1ms);
  build_queue(job, 3, 1000ms);
  job.shrink_without(12);
  job.stop({12});
  job.lose_connection(12);
  job.run(1300ms);
  job.commit_after_shrink(2);  // That may come before the first heartbeat.
  job.run(4s);
  EXPECT_THAT(job.blamed_by(0), testing::IsEmpty());
}

TEST(RollCall, NorWhenTheLossIsFoundBySilence) {
  QueuedJob job(1ms);
  build_queue(job, 4, 600ms);
  job.stop(ranks_on(2));
  job.run(1900ms);
  for (const Rank rank : {0, 29}) EXPECT_THAT(job.blamed_by(rank), ElementsAreArray(ranks_on(2)));
}

TEST(RollCall, ANodeWithAQueueOnItsWayOutIsNotBlamed) {
  for (const Duration queue : {500ms, 1100ms}) {
    QueuedJob job(1ms);
    for (const Rank rank : ranks_on(4)) job.delays_from[rank] = queue;
    job.run(2s);
    job.stop({12});
    job.run(1900ms);
    for (const Rank rank : {0, 29}) EXPECT_THAT(job.blamed_by(rank), ElementsAre(12));
  }
}

TEST(RollCall, ARankThatIsLostBehindAQueueIsNotExcusedWithItsNode) {
  QueuedJob job(1ms);
  build_queue(job, 4, 600ms);
  job.stop({12, 29});
  job.lose_connection(12);
  job.run(1900ms);
  EXPECT_THAT(job.blamed_by(0), testing::IsSupersetOf({12, 29}));
}

// Nodes 3 and 4 are no quorum, and the ranks that speak for them die just before they give up.
TEST(RollCall, ARankThatGivesUpSaysSoIfItsRepresentativeCannot) {
  QueuedJob job(1ms);
  for (const NodeId node : {0, 1, 2}) job.stop(ranks_on(node));
  job.run(1570ms);
  ASSERT_FALSE(job.has_error(29));
  for (const Rank rank : job.gossipers) job.stop({rank});
  job.run(1s);
  job.stopped = {};
  for (const NodeId node : {3, 4}) job.stop(ranks_on(node));
  job.run(2s);
  ASSERT_TRUE(job.has_error(0));
  EXPECT_THAT(job.blamed_by(0), testing::IsEmpty());
}

TEST(Silence, AQueueMayAppearAtOnceInEitherDirection) {
  for (const bool outwards : {false, true}) {
    QueuedJob job(1ms);
    for (const NodeId node : {3, 4}) {
      for (const Rank rank : ranks_on(node))
        (outwards ? job.delays_from[rank] : job.delays_to[rank]) = 1200ms;
    }
    job.run(4s);
    EXPECT_FALSE(job.has_error(0));
  }
}

TEST(Silence, AlsoJustAfterTheStart) {
  QueuedJob job(1ms, {}, 10ms);
  for (const Rank rank : ranks_on(1)) job.delays_to[rank] = 1100ms;
  job.run(3s);
  EXPECT_FALSE(job.has_error(0));
}

TEST(Silence, ALossJustAfterTheStartOfASlowNetworkIsAgreedOnInTime) {
  for (const Duration age : {10ms, 100ms, 200ms, 300ms}) {
    QueuedJob job(80ms, {}, age);
    job.stop(ranks_on(2));
    job.run(1900ms);
    for (const Rank rank : {0, 11, 18, 29})
      EXPECT_THAT(job.blamed_by(rank), ElementsAreArray(ranks_on(2))) << age / 1ms;
  }
}

TEST(Silence, HeartbeatsThatKeepArrivingCountHoweverOld) {
  QueuedJob job(1ms);
  build_queue(job, 3, 2500ms);
  job.run(3s);
  EXPECT_FALSE(job.has_error(0));
}

TEST(Silence, ADeadLinkIsVouchedForInTimeOnASlowNetwork) {
  for (const Duration delay : {80ms, 100ms, 120ms}) {
    QueuedJob job(delay);
    job.run(1s);
    job.dead_link = {1, 2};
    job.run(3s);
    EXPECT_FALSE(job.has_error(0)) << delay / 1ms;
  }
}

// Probes for each communicator could keep that queue full by themselves.
TEST(Silence, AStandingQueueBringsNoProbes) {
  QueuedJob job(1ms);
  build_queue(job, 3, 500ms);
  job.run(10s);
  job.indirect_probes = 0;
  job.run(1s);
  EXPECT_EQ(job.indirect_probes, 0);
}

TEST(Deadline, ItCountsFromWhenTheLastHeartbeatWasSent) {
  QueuedJob job(500ms);
  job.run(2s);
  job.stop(ranks_on(2));
  job.run(1900ms);
  for (const Rank rank : {0, 5, 11, 18, 29}) EXPECT_TRUE(job.has_error(rank));
}

// The alarm takes too long through the queue, so node 3 must notice for itself.
TEST(Deadline, NobodyBehindAQueueWaitsForAPeerBeyondIt) {
  for (Duration age = 2s; age < 12s; age += 730ms) {
    QueuedJob job(1ms);
    job.busy = 3;
    for (const Rank rank : ranks_on(3)) job.delays_to[rank] = 1170ms;
    job.run(age);
    ASSERT_FALSE(job.has_error(0));
    job.stop({12});
    job.run(1870ms);
    EXPECT_TRUE(job.has_error(18) && job.has_error(23)) << age / 1ms;
  }
}

TEST(Deadline, ADeputyKeepsItWhileTheLanesHardlyRun) {
  QueuedJob job(1ms);
  for (const NodeId node : {0, 1, 2, 3}) job.stop(ranks_on(node));
  const std::set<Rank> lost = job.stopped;
  for (int i = 0; i < 3; ++i) {
    job.stop({24, 25, 26});
    job.run(600ms);
    job.stopped = lost;
    job.run(30ms);
  }
  EXPECT_TRUE(job.has_error(29));
}

// Nodes 3 and 4 are no quorum.
TEST(Deadline, BriefPausesDoNotPutItOff) {
  QueuedJob job(1ms);
  for (const NodeId node : {0, 1, 2}) job.stop(ranks_on(node));
  const std::set<Rank> lost = job.stopped;
  for (int i = 0; i < 4; ++i) {
    job.stop(ranks_on(3));
    job.stop(ranks_on(4));
    job.run(250ms);
    job.stopped = lost;
    job.run(475ms);
  }
  for (Rank rank = 3 * kRanksPerNode; rank < kNodes * kRanksPerNode; ++rank)
    EXPECT_TRUE(job.has_error(rank));
}

}  // namespace
}  // namespace lc::protocol::recovery
