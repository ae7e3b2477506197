#pragma once

// A node's cores and its memory. A rank holds a core for as long as one piece of work takes.
// Waiting ranks hold none: they would give way to anyone.
//
// Usually it is known at the start when work will end. Where threads compete all the time, the
// cores are *time-shared* (shared_cores.hpp), and whoever runs work is called back when it is done.

#include <functional>

#include "base/pool.hpp"
#include "engine/rules.hpp"
#include "sim/host/shared_cores.hpp"
#include "sim/world.hpp"

namespace lc::sim {

class Cores {
 public:
  using Thread = SharedCores::Thread;
  using Callback = std::function<void()>;

  Cores(World& world, NodeId node, uint32_t local_ranks);

  // Whether there are more ranks than cores. They then sleep through their compute time, as in the
  // benchmark.
  bool shared() const { return shared_; }
  // Whether there is one for that engine's thread too.
  bool has_spare(uint32_t number = 0) const { return ranks_ + number < world_.host.cores; }
  bool time_shared() const { return shared_cores_ != nullptr; }
  bool any_free() const { return free_ > 0; }
  void take() { --free_; }
  void release() { ++free_; }

  // How long an idle rank polls before it sleeps.
  Duration spin() const { return spin_; }
  void set_tunnelled(bool tunnelled) {
    spin_ = engine::spin_time(engine::rank_has_own_core(!shared_, has_spare(), tunnelled));
  }
  // A thread has been woken, which takes time from others only if the cores are time-shared.
  void note_wake_up();

  // The memory serves cores and card in turn. Returns when it is done with these bytes. Those that
  // are not `nearby` lie in any domain.
  Time use_memory(uint64_t bytes, uint64_t nearby_bytes = 0) {
    const auto use = [&](Time& free_at, Rate rate, double some_bytes) {
      return free_at = std::max(free_at, world_.now()) + rate.time_for(some_bytes);
    };
    const HostFigures& host = world_.host;
    Time end = use(memory_free_at_, host.memory, bytes);
    if (host.memory_domains > 1 && nearby_bytes < bytes) {
      const double remote_bytes = (bytes - nearby_bytes) * (1 - 1.0 / host.memory_domains);
      end = std::max(end, use(remote_memory_free_at_, host.remote_memory, remote_bytes));
    }
    if (!host.common_memory) return end;
    return std::max(end, use(world_.common_memory_free_at, *host.common_memory, bytes));
  }

  // These two are for cores that are not time-shared, and return when the work ends.
  Time spend(Time start, Stage stage, Effort effort) {
    Time end = stalls_.finish(start, effort.core);
    if (effort.memory_bytes > 0)
      end = std::max(end, use_memory(effort.memory_bytes, effort.nearby_bytes));
    count(stage, end - start);
    return end;
  }
  Time spend_on_compute(Duration time) const { return stalls_.finish(world_.now(), time); }

  // These two are for those that are.
  void run(Time start, Thread thread, Stage stage, Effort effort, Callback done);
  void run_compute(Duration time, Callback done);

 private:
  struct Running {
    Thread thread;
    Stage stage;
    Duration work;
    Callback done;
    SharedCores::Claim claim{};
  };

  void count(Stage stage, Duration time) {
    world_.totals().load.core_time[static_cast<size_t>(stage)] += time;
  }
  Duration time_for(Effort effort) const;
  Duration benchmark_overhead() const;
  void await_deadline(Time deadline, Callback done);
  void on_start(uint32_t number);
  void on_look(uint32_t number);
  void on_deadline(uint32_t number);

  World& world_;
  NodeId node_;
  uint32_t free_;
  uint32_t ranks_;
  bool shared_;
  Duration spin_;
  Time memory_free_at_{0};
  Time remote_memory_free_at_{0};
  Stalls stalls_;
  std::unique_ptr<SharedCores> shared_cores_;
  Pool<Running> running_;
};

}  // namespace lc::sim
