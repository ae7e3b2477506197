#pragma once

// A job that waits for stopped ranks, on a modelled network without delay.

#include <gtest/gtest.h>

#include <numeric>

#include "protocol/supervisor.hpp"
#include "recovery/node_memory.hpp"

namespace lc::protocol::recovery {

using namespace std::chrono_literals;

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
  Time now() const { return now_; }
  Supervisor& at(JobRank rank) { return processes_[rank].supervisor; }
  Ledger& ledger_of(NodeId node) { return memories_[node].ledger(); }
  void outlast_deadline_on(NodeId node, Seq seq) {
    RecoveryBoard(memories_[node].board(), std::ranges::count(node_of_, node), members_.size(), 0)
        .note_overdue(seq);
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
  std::set<JobRank> starved;  // Of a core, for their watchdog threads.
  std::function<bool(JobRank from, const Message&)> drops = [](auto&&...) { return false; };
  size_t socket_datagrams = 200;
  std::optional<NodeId> cut_off;
  std::optional<std::pair<JobRank, JobRank>> stall;  // Of data: from, to.

 private:
  struct Process : DatagramSink {
    Process(WaitingJob& owner, JobRank rank)
        : job(owner),
          self(rank),
          supervisor(Timing(2s, 60s), *this, {},
                     [this](JobRank of) { return job.starved.contains(of); },
                     {true, rank, job.node_of_, [this](JobRank of) {
                        EXPECT_EQ(job.node_of_.at(of), job.node_of_[self]);
                        return job.stopped.contains(of) && !job.killed.contains(of);
                      }}) {}

    void send(JobRank to, ByteView datagram) override {
      auto& far_socket = job.processes_[to].socket;
      const bool cut = (job.node_of_[self] == job.cut_off) != (job.node_of_[to] == job.cut_off);
      if (!cut && far_socket.size() < job.socket_datagrams &&
          !job.drops(self, *decode_message(datagram)))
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

  bool runs(JobRank rank) const {
    return !stopped.contains(rank) && !killed.contains(rank) && !starved.contains(rank);
  }

  std::vector<JobRank> members_;
  std::vector<uint32_t> node_of_;
  std::deque<NodeMemory> memories_;
  std::deque<Process> processes_;
  Time now_{0};
};

}  // namespace lc::protocol::recovery
