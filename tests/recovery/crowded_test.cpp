// Recovery where datagrams are expensive: many nodes, each with dozens of ranks on one core.

#include <gtest/gtest.h>

#include <numeric>

#include "protocol/supervisor.hpp"
#include "recovery/node_memory.hpp"

namespace lc::protocol::recovery {
namespace {

using namespace std::chrono_literals;

// At each end, as measured on a tunnel between virtual machines.
constexpr Duration kDatagramCost = 100us;

template <uint32_t kNodes = 64, uint32_t kRanksPerNode = 32>
class CrowdedJob {
 public:
  CrowdedJob() : members_(size_t{kNodes} * kRanksPerNode) {
    std::iota(members_.begin(), members_.end(), 0);
    std::vector<uint32_t> labels;
    labels.reserve(members_.size());
    for (const JobRank rank : members_) labels.push_back(rank / kRanksPerNode);
    const auto layout = std::make_shared<Layout>(labels);
    for (NodeId node = 0; node < kNodes; ++node) memories_.emplace_back(*layout, node);
    for (const JobRank rank : members_) {
      NodeMemory& memory = memories_[labels[rank]];
      processes_.emplace_back(*this, rank)
          .supervisor.watch({1, rank, layout, members_, &memory.ledger(), memory.board(), false});
    }
  }

  // Stops a rank, and returns how long it takes until every other knows and all is quiet again.
  Duration lose(JobRank victim, bool connection_breaks) {
    for (const Time end = now_ + 300ms; now_ < end;) step();
    const Time start = now_;
    stopped_ = victim;
    if (connection_breaks) processes_[0].supervisor.handle_lost(victim, "reset", now_);
    processes_[0].due = now_;
    const auto busy = [&](const Core& core) { return core.free_at > now_ + 10ms; };
    while (informed_ + 1 < members_.size() || std::ranges::any_of(cores_, busy)) step();
    return now_ - start;
  }

  // On the node where most ranks have posted.
  uint32_t most_posters() {
    uint32_t most = 0;
    for (NodeMemory& memory : memories_) {
      const RecoveryBoard board(memory.board(), kRanksPerNode, members_.size(), 0);
      uint32_t posters = 0;
      for (uint32_t index = 0; index < kRanksPerNode; ++index)
        posters += board.version(index) > 0 ? 1 : 0;
      most = std::max(most, posters);
    }
    return most;
  }

 private:
  struct Core {
    Time free_at{0};
    uint32_t turn = 0;
  };

  struct Process : DatagramSink {
    Process(CrowdedJob& owner, JobRank rank)
        : job(owner), self(rank), supervisor(Timing(2s, 60s), *this, {}, [this](JobRank of) {
            return of != job.stopped_;
          }) {}

    void send(JobRank to, ByteView datagram) override {
      job.cores_[self / kRanksPerNode].free_at += kDatagramCost;
      job.processes_[to].socket.emplace_back(self, Bytes(datagram.begin(), datagram.end()));
    }

    void run(Core& core) {
      if (self == job.stopped_ || (socket.empty() && job.now_ < due)) return;
      for (const auto& [from, datagram] : std::exchange(socket, {})) {
        core.free_at += kDatagramCost;
        supervisor.handle_datagram(from, datagram, job.now_);
      }
      due = supervisor.advance(job.now_);
      for (const auto& [id, outcome] : supervisor.take_outcomes()) {
        ++job.informed_;
        ASSERT_TRUE(outcome.agreed);
        ASSERT_EQ(outcome.complaint.blamed, std::vector{job.stopped_.value()});
      }
    }

    CrowdedJob& job;
    JobRank self;
    Supervisor supervisor;
    std::vector<std::pair<JobRank, Bytes>> socket;
    Time due{0};
  };

  void step() {
    for (NodeId node = 0; node < kNodes; ++node) {
      Core& core = cores_[node];
      core.free_at = std::max(core.free_at, now_);
      for (uint32_t i = 0; i < kRanksPerNode && core.free_at < now_ + 1ms; ++i)
        processes_[node * kRanksPerNode + core.turn++ % kRanksPerNode].run(core);
    }
    now_ += 1ms;
  }

  std::vector<JobRank> members_;
  std::deque<NodeMemory> memories_;
  std::deque<Process> processes_;
  std::array<Core, kNodes> cores_;
  std::optional<JobRank> stopped_;
  size_t informed_ = 0;
  Time now_{0};
};

TEST(Crowded, AKilledRankIsKnownToAllInTime) { EXPECT_LT(CrowdedJob().lose(1000, true), 300ms); }

// The first 1.3 s must pass, since it may only have stalled.
TEST(Crowded, APausedRankIsKnownToAllInTime) {
  const Duration time = CrowdedJob().lose(1000, false);
  EXPECT_GT(time, 1300ms);
  EXPECT_LT(time, 1300ms + 150ms);
}

// All of a node's ranks read each post.
TEST(Crowded, FewRanksOfANodePostOnItsBoard) {
  for (const bool connection_breaks : {true, false}) {
    CrowdedJob<16, 256> job;
    job.lose(1000, connection_breaks);
    EXPECT_LE(job.most_posters(), 64U);
  }
}

}  // namespace
}  // namespace lc::protocol::recovery
