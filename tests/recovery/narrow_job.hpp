#pragma once

// Many communicators of the same processes, which have a node each. Paths have an MTU, and sockets
// have Linux's usual buffer.

#include <gtest/gtest.h>

#include <bit>
#include <numeric>
#include <random>

#include "base/hash.hpp"
#include "protocol/supervisor.hpp"
#include "recovery/node_memory.hpp"

namespace lc::protocol::recovery {

using namespace std::chrono_literals;

class NarrowJob {
 public:
  // Each communicator has committed one result. The last node lacks that of the first `lacking`.
  NarrowJob(uint32_t nodes, size_t comms, size_t result_bytes = 0, size_t lacking = SIZE_MAX)
      : members_(nodes) {
    std::iota(members_.begin(), members_.end(), 0);
    for (const JobRank rank : members_) processes_.emplace_back(*this, rank);
    const auto layout = std::make_shared<Layout>(members_);
    for (size_t comm = 0; comm < comms; ++comm) {
      Bytes& result = results_[mix(comm)];
      for (size_t i = 0; i < result_bytes; ++i) result.push_back(std::byte(random_()));
      for (const JobRank rank : members_) {
        NodeMemory& memory = memories_.emplace_back(*layout, rank);
        commit(memory.ledger(), layout->is_witness(rank), rank + 1 < nodes || comm >= lacking,
               result);
        at(rank).watch({mix(comm), rank, layout, members_, &memory.ledger(), memory.board()});
      }
    }
    run(300ms);
  }

  // Processes wake up to a few milliseconds late, so that communicators fall out of step.
  void run(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += 1ms) {
      pass_switch(switched_in_a_ms);
      const uint64_t before = datagrams;
      for (size_t i = 0; i < processes_.size() && datagrams - before < most_datagrams_in_a_ms;
           ++i) {
        Process& process = processes_[turn_++ % processes_.size()];
        if (!stopped.contains(process.self) && random_() % 2 == 0) process.step();
      }
    }
  }

  // How many communicators have ended there with their result, and a verdict that blames only so.
  size_t verdicts_at(JobRank rank, Rank blamed) const {
    return std::ranges::count_if(processes_[rank].outcomes, [&](const auto& entry) {
      const auto& [id, outcome] = entry;
      return outcome.agreed && outcome.complaint.blamed == std::vector{blamed} &&
             outcome.results == std::vector<Bytes>{results_.at(id)};
    });
  }

  const Outcome& outcome_at(JobRank rank) const { return processes_[rank].outcomes.at(mix(0)); }
  Time now() const { return now_; }
  Supervisor& at(JobRank rank) { return processes_[rank].supervisor; }
  Ledger& ledger_of(JobRank rank, size_t comm = 0) {
    return memories_[comm * members_.size() + rank].ledger();
  }

  std::set<JobRank> stopped;
  std::function<bool(JobRank from, JobRank to, size_t packet_bytes)> drops = [](auto...) {
    return false;
  };
  uint64_t datagrams = 0;
  uint64_t most_datagrams_in_a_ms = UINT64_MAX;  // What the cores can do, which all nodes share.
  size_t switched_in_a_ms = 0;  // Unless zero, all datagrams wait in one queue that passes so many.

 private:
  static constexpr size_t kHeaderBytes = 56;
  static constexpr size_t kBufferBytes = 425'984;

  struct Process : DatagramSink {
    Process(NarrowJob& owner, JobRank rank)
        : job(owner), self(rank), supervisor(Timing(2s, 60s), *this) {}

    void send(JobRank to, ByteView datagram) override {
      ++job.datagrams;
      job.switch_.emplace_back(self, to, Bytes(datagram.begin(), datagram.end()));
      if (job.switched_in_a_ms == 0) job.pass_switch(1);
    }

    void receive(JobRank from, Bytes datagram) {
      const size_t packet_bytes = datagram.size() + kHeaderBytes;
      if (job.drops(from, self, packet_bytes) || charged_bytes > kBufferBytes) return;
      // As Linux charges for it.
      charged_bytes += 256 + (packet_bytes < 200 ? 576 : std::bit_ceil(packet_bytes + 380));
      socket.emplace_back(from, std::move(datagram));
    }

    void step() {
      if (socket.empty() && job.now_ < due_at) return;
      charged_bytes = 0;
      for (const auto& [from, datagram] : std::exchange(socket, {}))
        supervisor.handle_datagram(from, datagram, job.now_);
      due_at = supervisor.advance(job.now_);
      for (auto& [id, outcome] : supervisor.take_outcomes()) outcomes[id] = std::move(outcome);
    }

    NarrowJob& job;
    JobRank self;
    Supervisor supervisor;
    Time due_at{0};
    std::vector<std::pair<JobRank, Bytes>> socket;
    size_t charged_bytes = 0;
    std::map<CommId, Outcome> outcomes;
  };

  void pass_switch(size_t most) {
    for (; most > 0 && !switch_.empty(); --most, switch_.pop_front()) {
      auto& [from, to, datagram] = switch_.front();
      processes_[to].receive(from, std::move(datagram));
    }
  }

  static void commit(Ledger& ledger, bool is_witness, bool has_heard, ByteView result) {
    EXPECT_TRUE(ledger.acknowledge(1));
    if (is_witness || has_heard) ledger.record_result(1, result);
    EXPECT_TRUE(!is_witness || ledger.vote(1));
    if (has_heard) ledger.commit(1);
  }

  std::vector<JobRank> members_;
  std::minstd_rand random_;
  std::map<CommId, Bytes> results_;
  std::deque<NodeMemory> memories_;
  std::deque<Process> processes_;
  std::deque<std::tuple<JobRank, JobRank, Bytes>> switch_;
  size_t turn_ = 0;
  Time now_{0};
};

}  // namespace lc::protocol::recovery
