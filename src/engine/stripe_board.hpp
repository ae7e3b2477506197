#pragma once

// All that a node's engines tell each other about a divided allreduce (protocol/core/stripe.hpp).
//
// The main engine *starts* it, and each of the others says when it has *finished* its stripe. The
// node acknowledges the operation only after that. So the operation's memory cannot be reused
// while another engine is at it, and one that has finished never looks at it again.

#include <algorithm>
#include <array>
#include <atomic>

#include "protocol/core/stripe.hpp"
#include "protocol/schedule/pace.hpp"

namespace lc::engine {

// May live in shared memory, and is zero at first.
class StripeBoard {
 public:
  struct alignas(kCacheLineBytes) Start {
    std::span<const NodeId> declined() const { return std::span(nodes).first(node_count); }

    Seq seq;
    uint32_t node_count;
    std::array<NodeId, 13> nodes;
  };

  // For the main engine. Only so many of the `declined` (schedule/shares.hpp) are passed on, which
  // is safe if this node comes first.
  void start(Seq seq, std::span<const NodeId> declined) {
    const uint64_t number = started_.load(std::memory_order_relaxed);
    Start& start = starts_[number % starts_.size()];
    start.seq = seq;
    start.node_count = std::min(declined.size(), start.nodes.size());
    std::ranges::copy(declined.first(start.node_count), start.nodes.begin());
    started_.store(number + 1);
  }
  bool all_have_finished(Seq seq, uint32_t engines) const {
    return std::all_of(finished_.begin() + 1, finished_.begin() + engines,
                       [seq](const std::atomic<Seq>& last) { return last.load() >= seq; });
  }
  const protocol::StripeReport& report(Seq seq) const { return reports_[seq % reports_.size()]; }

  // For the others, which count the starts from zero and finish them in order. A start lasts until
  // it has been finished.
  const Start* find_start(uint64_t number) const {
    return number < started_.load() ? &starts_[number % starts_.size()] : nullptr;
  }
  void finish(Seq seq, protocol::EngineRole role, const protocol::StripeReport& report) {
    if (role.index == 1) reports_[seq % reports_.size()] = report;
    finished_[role.index].store(seq);
  }

  // For all. What each has queued in the node's card is only a hint for the others' pacers.
  void set_backlog(uint32_t engine, uint64_t bytes) {
    backlogs_[engine].bytes.store(bytes, std::memory_order_relaxed);
  }
  uint64_t backlog_of_others(protocol::EngineRole role) const {
    uint64_t bytes = 0;
    for (uint32_t engine = 0; engine < role.count; ++engine)
      bytes += engine == role.index ? 0 : backlogs_[engine].bytes.load(std::memory_order_relaxed);
    return bytes;
  }

 private:
  struct alignas(kCacheLineBytes) Backlog {
    std::atomic<uint64_t> bytes;
  };

  alignas(kCacheLineBytes) std::atomic<uint64_t> started_;
  std::array<Start, protocol::kWindow> starts_;
  alignas(kCacheLineBytes) std::array<std::atomic<Seq>, protocol::kMostEngines> finished_;
  std::array<protocol::StripeReport, protocol::kWindow> reports_;
  std::array<Backlog, protocol::kMostEngines> backlogs_;
};

}  // namespace lc::engine
