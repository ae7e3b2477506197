// Watches that begin while one node's way out has a long queue.

#include <gtest/gtest.h>

#include "protocol/supervisor.hpp"
#include "recovery/node_memory.hpp"

namespace lc::protocol::recovery {
namespace {

using namespace std::chrono_literals;

constexpr CommId kWorld = 1;
constexpr CommId kPart = 1000;
constexpr uint32_t kRanksPerNode = 4;
constexpr uint32_t kRanks = 12 * kRanksPerNode;
constexpr NodeId kQueuedNode = 1;

constexpr JobRank last_rank_of(NodeId node) { return (node + 1) * kRanksPerNode - 1; }

class StandingQueue : public testing::Test {
 protected:
  StandingQueue() {
    for (JobRank rank = 0; rank < kRanks; ++rank) processes_.emplace_back(*this, rank);
    watch(kWorld, 0, 1);
    for (NodeMemory& node : comms_[kWorld].nodes) {
      EXPECT_TRUE(node.ledger().acknowledge(1));
      node.ledger().record_result(1, {});
      EXPECT_TRUE(node.ledger().vote(1));
      node.ledger().commit(1);
    }
    run(300ms);
  }

  void split_off_the_last_ranks() { watch(kPart, last_rank_of(0), kRanksPerNode); }

  void build_queue(Duration length) {
    for (; queue < length; run(200ms)) queue += 100ms;
    run(2 * length);
  }

  void run(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += 5ms) {
      for (Process& process : processes_) {
        if (!stopped.contains(process.self)) process.step();
      }
    }
  }

  // As the transport reports data that is held up from now on.
  void run_stalled(JobRank from, JobRank to, Duration span, Duration unnoticed = 200ms) {
    const Time end = now_ + span;
    for (run(unnoticed); now_ < end; run(100ms))
      processes_[from].supervisor.handle_stalled(to, now_);
  }

  Duration queue{0};
  std::set<NodeId> queued{kQueuedNode};
  std::set<JobRank> stopped;
  std::set<NodeId> dead_link;  // Its two ends.
  std::map<CommId, uint32_t> errors;

 private:
  struct Comm {
    std::vector<JobRank> members;
    std::deque<NodeMemory> nodes;
  };

  struct Process : DatagramSink {
    Process(StandingQueue& owner, JobRank rank)
        : job(owner), self(rank), supervisor(Timing(2s, 60s), *this) {}

    void send(JobRank to, ByteView datagram) override {
      const NodeId here = self / kRanksPerNode;
      const NodeId there = to / kRanksPerNode;
      if (job.dead_link == std::set{here, there}) return;
      job.processes_[to].socket.emplace(
          job.now_ + (job.queued.contains(here) && there != here ? job.queue : 0s),
          std::pair(self, Bytes(datagram.begin(), datagram.end())));
    }

    void step() {
      while (!socket.empty() && socket.begin()->first <= job.now_) {
        const auto [from, datagram] = socket.extract(socket.begin()).mapped();
        supervisor.handle_datagram(from, datagram, job.now_);
      }
      supervisor.advance(job.now_);
      for (const auto& [id, outcome] : supervisor.take_outcomes()) ++job.errors[id];
    }

    StandingQueue& job;
    JobRank self;
    Supervisor supervisor;
    std::multimap<Time, std::pair<JobRank, Bytes>> socket;
  };

  void watch(CommId id, JobRank first, uint32_t stride) {
    Comm& comm = comms_[id];
    std::vector<uint32_t> labels;
    for (JobRank rank = first; rank < kRanks; rank += stride) {
      comm.members.push_back(rank);
      labels.push_back(rank / kRanksPerNode);
    }
    const auto layout = std::make_shared<Layout>(labels);
    for (NodeId node = 0; node < layout->node_count(); ++node)
      comm.nodes.emplace_back(*layout, node);
    for (Rank rank = 0; rank < comm.members.size(); ++rank) {
      NodeMemory& node = comm.nodes[labels[rank]];
      processes_[comm.members[rank]].supervisor.watch(
          {id, rank, layout, comm.members, &node.ledger(), node.board()});
    }
  }

  std::map<CommId, Comm> comms_;
  std::deque<Process> processes_;
  Time now_{0};
};

TEST_F(StandingQueue, ASplitEvictsNobody) {
  build_queue(2s);
  split_off_the_last_ranks();
  run(5s);
  EXPECT_TRUE(errors.empty());
}

TEST_F(StandingQueue, NorIfTheQueueIsTooShortToBeToldOf) {
  build_queue(1100ms);
  split_off_the_last_ranks();
  run(5s);
  EXPECT_TRUE(errors.empty());
}

TEST_F(StandingQueue, NorBetweenTwoLongQueues) {
  queued.insert(2);
  build_queue(3s);
  split_off_the_last_ranks();
  run(10s);
  EXPECT_TRUE(errors.empty());
}

TEST_F(StandingQueue, NorBetweenTwoThatAreTooShortToBeToldOf) {
  queued.insert(5);
  build_queue(1s);
  split_off_the_last_ranks();
  run(5s);
  EXPECT_TRUE(errors.empty());
}

TEST_F(StandingQueue, ANodeThatIsLostInTheSplitFailsThePartInTime) {
  stopped = {20, 21, 22, 23};
  split_off_the_last_ranks();
  run(1900ms);
  EXPECT_EQ(errors[kPart], 11);
}

// Node 6 is no partner of the queued one.
TEST_F(StandingQueue, DataThatStallsInItEvictsNobody) {
  build_queue(2s);
  run_stalled(last_rank_of(6), last_rank_of(kQueuedNode), 4s);
  EXPECT_TRUE(errors.empty());
}

TEST_F(StandingQueue, OnceItIsGoneADeadLinkIsReportedInTime) {
  build_queue(2s);
  queue = 0s;
  run(4s);
  dead_link = {6, kQueuedNode};
  run_stalled(last_rank_of(6), last_rank_of(kQueuedNode), 1900ms);
  EXPECT_EQ(errors[kWorld], kRanks);
}

TEST_F(StandingQueue, ADeadLinkThatWasKnownToBeQuickIsReportedInTime) {
  build_queue(2s);
  dead_link = {6, 7};
  run_stalled(6 * kRanksPerNode, 7 * kRanksPerNode, 1900ms);
  EXPECT_EQ(errors[kWorld], kRanks);
}

// Nodes 6 and 9 are no partners, so their data might be in such a queue at each end, as in the next
// test. The limit is that of docs/failures.md: the timeout, and twice the long round trip.
TEST_F(StandingQueue, AnyOtherIsReportedLaterByTwoRoundTrips) {
  build_queue(2s);
  dead_link = {6, 9};
  run_stalled(last_rank_of(6), last_rank_of(9), 2 * queue + 1900ms);
  EXPECT_EQ(errors[kWorld], kRanks);
}

TEST_F(StandingQueue, DataThatStallsBetweenTwoOfThemEvictsNobody) {
  queued.insert(6);
  build_queue(3s);
  run_stalled(last_rank_of(6), last_rank_of(kQueuedNode), 8s);
  EXPECT_TRUE(errors.empty());
}

TEST_F(StandingQueue, DataThatStallsInItAsItGrowsEvictsNobody) {
  build_queue(2s);
  for (; queue < 6s; queue += 100ms)
    run_stalled(last_rank_of(6), last_rank_of(kQueuedNode), 100ms, 0ms);
  EXPECT_TRUE(errors.empty());
}

TEST_F(StandingQueue, ABriefPauseOfAnotherNodesWatchersEvictsNobody) {
  build_queue(1s);
  stopped = {0, 1, 2};
  run(350ms);
  stopped = {};
  run(3s);
  EXPECT_TRUE(errors.empty());
}

}  // namespace
}  // namespace lc::protocol::recovery
