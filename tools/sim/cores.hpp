#pragma once

// A node's cores and its memory. A thread holds a core for as long as one piece of work takes.
// Waiting ranks hold none: they would give way to anyone. On a node with a stack, only ranks hold
// cores, and when anybody's work ends is a matter of turns (shared_cores.hpp).

#include "engine/rules.hpp"
#include "sim/shared_cores.hpp"
#include "sim/world.hpp"

namespace lc::sim {

class Cores {
 public:
  Cores(World& world, NodeId node, uint32_t local_ranks)
      : world_(world),
        free_(world.host.cores),
        ranks_(local_ranks),
        shared_(local_ranks > world.host.cores),
        spin_(engine::spin_time(!shared_)) {
    if (world.host.stack) shared_cores_.emplace(world.host, node, world.scenario.workload.seed);
  }

  // Whether there are more ranks than cores. They then sleep through their compute time, as in the
  // benchmark.
  bool shared() const { return shared_; }
  // Whether there is one for the engine's thread too.
  bool has_spare() const { return ranks_ < world_.host.cores; }
  bool take_turns() const { return shared_cores_.has_value(); }
  bool any_free() const { return free_ > 0; }
  void take() { --free_; }
  void release() { ++free_; }

  // A rank that sleeps through its compute or takes turns is never interrupted. To make its compute
  // fixed work, it is charged its share of whatever was done while no core was free of compute.
  void start_compute() { ++computing_; }
  void end_compute() { --computing_; }
  Duration background_time() const { return background_; }

  // How long an idle rank polls before it sleeps.
  Duration spin() const { return spin_; }
  void set_tunnelled(bool tunnelled) {
    spin_ = engine::spin_time(engine::rank_has_own_core(!shared_, has_spare(), tunnelled));
  }

  // The memory serves cores and card in turn. Returns when it is done with these bytes.
  Time use_memory(uint64_t bytes) {
    memory_free_at_ = std::max(memory_free_at_, world_.now()) + world_.host.memory.time_for(bytes);
    return memory_free_at_;
  }

  // When work ends that starts at `start`.
  Time spend(Time start, Stage stage, Effort effort) {
    if (shared_cores_) return spend_in_turn(start, stage, effort.core);
    Time end = start + effort.core;
    if (effort.memory_bytes > 0) end = std::max(end, use_memory(effort.memory_bytes));
    count(stage, end - start);
    return end;
  }

  // These two are for nodes that take turns. A rank that starts to compute, until `end`, first does
  // what the benchmark's would: it writes its next input, and checks some of its last result.
  Time spend_on_packet(Time start, Stage stage, Duration work) {
    count(stage, work);
    return shared_cores_->take_for_stack(start, work);
  }
  Time compute_until(Time end) {
    const workload::Workload& workload = world_.scenario.workload;
    const Duration pass = world_.costs.copy(workload.vector_bytes).core;
    const Duration checking = shared_ ? workload.compute / 4 * world_.host.cores / ranks_ : pass;
    end = std::max(end, shared_cores_->take(world_.now(), pass + std::min(pass, checking)));
    if (!shared_) shared_cores_->spin_until(end);
    return end;
  }

 private:
  void count(Stage stage, Duration time) {
    world_.totals().load.core_time[static_cast<size_t>(stage)] += time;
    if ((shared_ || shared_cores_) && computing_ >= world_.host.cores)
      background_ += time / world_.host.cores;
  }

  Time spend_in_turn(Time start, Stage stage, Duration work) {
    count(stage, work);
    const Time end = shared_cores_->take(start, work);
    shared_cores_->spin_until(end + spin_);
    return end;
  }

  World& world_;
  uint32_t free_;
  uint32_t ranks_;
  bool shared_;
  Duration spin_;
  uint32_t computing_ = 0;
  Duration background_{0};
  Time memory_free_at_{0};
  std::optional<SharedCores> shared_cores_;
};

}  // namespace lc::sim
