#include "sim/host/cores.hpp"

#include "base/hash.hpp"

namespace lc::sim {
namespace {

// The benchmark compares and hashes a result in about the time of this many copies...
constexpr int kCopiesInACheck = 3;
// ...but where ranks share a core, it stops after this much of their compute time.
constexpr double kSharedCoreCheckShare = 0.25;

}  // namespace

Cores::Cores(World& world, NodeId node, uint32_t local_ranks)
    : world_(world),
      node_(node),
      free_(world.host.cores),
      ranks_(local_ranks),
      shared_(local_ranks > world.host.cores),
      spin_(engine::spin_time(!shared_)),
      stalls_(world.host.stalls, mix(world.scenario.machine_seed(), node)) {
  if (!shared_ && !world.host.stack) return;
  shared_cores_ =
      std::make_unique<SharedCores>(world.host, node, world.scenario.machine_seed(), stalls_);
}

void Cores::note_wake_up() {
  if (!time_shared() || world_.host.wake_cpu == Duration::zero()) return;
  run(world_.now(), Thread::kOrdinary, Stage::kHandoff, {world_.host.wake_cpu}, [] {});
}

// The cores that are at work share the memory's bandwidth.
Duration Cores::time_for(Effort effort) const {
  const double bytes = 1.0 * effort.memory_bytes * shared_cores_->cores_with_one_more();
  return scaled(std::max(effort.core, world_.host.memory.time_for(bytes)),
                shared_cores_->slowdown());
}

void Cores::run(Time start, Thread thread, Stage stage, Effort effort, Callback done) {
  const Duration work = time_for(effort);
  count(stage, work);
  const uint32_t number = running_.put({thread, stage, work, std::move(done)});
  if (start == world_.now()) return on_start(number);
  world_.events.schedule<&Cores::on_start>(node_, this, number, Leg{start, Stage::kHandoff, node_});
}

// Between two steps a rank of the benchmark writes its next input, and checks its last result.
Duration Cores::benchmark_overhead() const {
  const workload::Workload& workload = world_.scenario.workload;
  const Duration copy = time_for(world_.costs.copy(workload.vector_bytes));
  const double allowed_share = shared_ ? kSharedCoreCheckShare * world_.host.cores / ranks_ : 1;
  return copy + std::min(kCopiesInACheck * copy, scaled(workload.compute, allowed_share));
}

// As in the benchmark, ranks that share a core share the work of the usual compute time, and a late
// one does its lateness on top. That is an amount of time, the same on a slow node.
void Cores::run_compute(Duration time, Callback done) {
  Duration work = benchmark_overhead();
  if (world_.scenario.play.compute() == workload::Compute::kWork) {
    const double others_share = shared_ ? 1 - 1.0 * world_.host.cores / ranks_ : 0;
    work = std::max(work, time - scaled(world_.scenario.workload.compute, others_share));
  } else {
    done = [this, deadline = world_.now() + time, done = std::move(done)]() mutable {
      await_deadline(deadline, std::move(done));
    };
  }
  on_start(running_.put({Thread::kOrdinary, Stage::kCompute, work, std::move(done)}));
}

// A rank with a core of its own polls the clock, and does not give way.
void Cores::await_deadline(Time deadline, Callback done) {
  if (!shared_) shared_cores_->enter(world_.now(), Thread::kOrdinary, Duration::zero());
  world_.events.schedule<&Cores::on_deadline>(
      node_, this, running_.put({.done = std::move(done)}),
      Leg{std::max(deadline, world_.now()), Stage::kCompute, node_});
}

void Cores::on_deadline(uint32_t number) {
  if (!shared_) shared_cores_->leave(world_.now(), Thread::kOrdinary);
  running_.take(number).done();
}

void Cores::on_start(uint32_t number) {
  Running& running = running_[number];
  running.claim = shared_cores_->enter(world_.now(), running.thread, running.work);
  const Time look = shared_cores_->next_look(world_.now(), running.claim);
  world_.events.schedule<&Cores::on_look>(node_, this, number, Leg{look, running.stage, node_});
}

void Cores::on_look(uint32_t number) {
  const Time now = world_.now();
  const Running& running = running_[number];
  if (const Time look = shared_cores_->next_look(now, running.claim); look > now) {
    return world_.events.schedule<&Cores::on_look>(node_, this, number,
                                                   Leg{look, running.stage, node_});
  }
  shared_cores_->leave(now, running.thread);
  if (running.thread == Thread::kOrdinary && running.stage != Stage::kCompute)
    shared_cores_->spin_until(now, now + spin_);
  running_.take(number).done();
}

}  // namespace lc::sim
