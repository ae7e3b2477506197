// Jobs that wait for stopped ranks, on a modelled network without delay.

#include <gmock/gmock.h>

#include <numeric>

#include "protocol/supervisor.hpp"
#include "recovery/node_memory.hpp"

namespace lc::protocol::recovery {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

class WaitingJob {
 public:
  // One communicator of `members`, or of all, has run for a second when this returns.
  WaitingJob(uint32_t nodes, uint32_t ranks_per_node, std::vector<JobRank> members = {})
      : members_(std::move(members)) {
    for (JobRank rank = 0; rank < nodes * ranks_per_node; ++rank)
      node_of_.push_back(rank / ranks_per_node);
    for (JobRank rank = 0; rank < node_of_.size(); ++rank) processes_.emplace_back(*this, rank);
    if (members_.empty()) {
      members_.resize(node_of_.size());
      std::iota(members_.begin(), members_.end(), 0);
    }
    watch();
    run(1s);
  }

  void run(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += 5ms) {
      if (stall && now_ % 100ms == 0ms)
        processes_[stall->first].supervisor.handle_stalled(stall->second, now_);
      for (Process& process : processes_) {
        if (runs(process.self)) process.step();
      }
    }
  }

  bool any_frozen() {
    return std::ranges::any_of(memories_, [](NodeMemory& node) { return node.ledger().frozen(); });
  }
  std::vector<JobRank> running_without_an_error() const {
    std::vector<JobRank> ranks = members_;
    std::erase_if(ranks, [&](JobRank rank) { return !runs(rank) || processes_[rank].outcome; });
    return ranks;
  }
  std::vector<Rank> blamed_by(JobRank rank) const {
    return processes_[rank].outcome.value_or(Outcome{}).complaint.blamed;
  }

  std::set<JobRank> stopped;
  std::set<JobRank> killed;
  std::optional<NodeId> cut_off;
  std::optional<std::pair<JobRank, JobRank>> stall;  // Of data: from, to.

 private:
  struct Process : DatagramSink {
    Process(WaitingJob& owner, JobRank rank)
        : job(owner),
          self(rank),
          supervisor(Timing(2s, 60s), *this, {}, [](JobRank) { return false; },
                     {true, rank, job.node_of_, [this](JobRank of) {
                        EXPECT_EQ(job.node_of_.at(of), job.node_of_[self]);
                        return job.stopped.contains(of) && !job.killed.contains(of);
                      }}) {}

    void send(JobRank to, ByteView datagram) override {
      constexpr size_t kSocketDatagrams = 200;
      auto& far_socket = job.processes_[to].socket;
      const bool cut = (job.node_of_[self] == job.cut_off) != (job.node_of_[to] == job.cut_off);
      if (!cut && far_socket.size() < kSocketDatagrams)
        far_socket.emplace_back(self, Bytes(datagram.begin(), datagram.end()));
    }

    void step() {
      for (const auto& [from, datagram] : std::exchange(socket, {}))
        supervisor.handle_datagram(from, datagram, job.now_);
      supervisor.advance(job.now_);
      for (auto& [id, reported] : supervisor.take_outcomes()) outcome = std::move(reported);
    }

    WaitingJob& job;
    JobRank self;
    Supervisor supervisor;
    std::vector<std::pair<JobRank, Bytes>> socket;
    std::optional<Outcome> outcome;
  };

  void watch() {
    std::vector<uint32_t> labels;
    labels.reserve(members_.size());
    for (const JobRank member : members_) labels.push_back(node_of_[member]);
    const auto layout = std::make_shared<Layout>(labels);
    for (NodeId node = 0; node < layout->node_count(); ++node)
      memories_.emplace_back(*layout, node);
    for (Rank rank = 0; rank < members_.size(); ++rank) {
      NodeMemory& memory = memories_[layout->node_of(rank)];
      processes_[members_[rank]].supervisor.watch(
          {1, rank, layout, members_, &memory.ledger(), memory.board(), false});
    }
  }

  bool runs(JobRank rank) const { return !stopped.contains(rank) && !killed.contains(rank); }

  std::vector<JobRank> members_;
  std::vector<uint32_t> node_of_;
  std::deque<NodeMemory> memories_;
  std::deque<Process> processes_;
  Time now_{0};
};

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

}  // namespace
}  // namespace lc::protocol::recovery
