#pragma once

// A node's cores and its memory. A thread holds a core for as long as one piece of work takes.
// Waiting ranks hold none: they would give way to anyone.

#include "sim/world.hpp"

namespace lc::sim {

class Cores {
 public:
  Cores(World& world, uint32_t local_ranks)
      : world_(world),
        free_(world.host.cores),
        shared_(local_ranks > world.host.cores),
        spin_(local_ranks <= world.host.cores ? kRoomySpin : kCrowdedSpin) {}

  // Whether there are more ranks than cores. They then sleep through their compute time, as in the
  // benchmark.
  bool shared() const { return shared_; }
  bool any_free() const { return free_ > 0; }
  void take() { --free_; }
  void release() { ++free_; }

  // How long it takes to rouse a thread that has had nothing to do since then.
  Duration wake_time(Time idle_since) const {
    return world_.now() - idle_since > spin_ ? world_.host.wake : Duration::zero();
  }

  // The memory serves cores and card in turn. Returns when it is done with these bytes.
  Time use_memory(uint64_t bytes) {
    memory_free_at_ = std::max(memory_free_at_, world_.now()) + world_.host.memory.time_for(bytes);
    return memory_free_at_;
  }

  // When work ends that starts at `start`.
  Time spend(Time start, Stage stage, Effort effort) {
    Time end = start + effort.core;
    if (effort.memory_bytes > 0) end = std::max(end, use_memory(effort.memory_bytes));
    world_.outcome.load.core_time[static_cast<size_t>(stage)] += end - start;
    return end;
  }

 private:
  // How long an idle thread polls before it sleeps, as in runtime::Spinner.
  static constexpr Duration kRoomySpin = std::chrono::milliseconds(3);
  static constexpr Duration kCrowdedSpin = std::chrono::microseconds(50);

  World& world_;
  uint32_t free_;
  bool shared_;
  Duration spin_;
  Time memory_free_at_{0};
};

}  // namespace lc::sim
