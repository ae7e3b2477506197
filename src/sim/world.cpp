#include "sim/world.hpp"

#include "base/check.hpp"
#include "base/hash.hpp"
#include "sim/floor.hpp"
#include "sim/noise.hpp"

namespace lc::sim {
namespace {

protocol::Layout layout_of(const workload::Workload& workload) {
  std::vector<uint32_t> nodes(workload.ranks);
  for (Rank rank = 0; rank < workload.ranks; ++rank) nodes[rank] = rank / workload.ranks_per_node;
  return protocol::Layout(nodes);
}

}  // namespace

World::World(const Scenario& run, Fabric::Listener& listener)
    : scenario(run),
      host(run.machine.host),
      algorithm(run.algorithm()),
      layout(layout_of(run.workload)),
      neighbours(run.workload.ranks),
      program(run.workload, layout, run.play.buffers == workload::Buffers::kShared),
      costs(run),
      values(run.workload),
      fabric(run.machine.fabric, spare_capacities(run.workload),
             {run.train_packets, run.workload.seed}, events, listener) {}

Duration World::compute_time(uint32_t step, Rank rank) const {
  const workload::Workload& workload = scenario.workload;
  return workload.compute + workload.lateness(step, rank) +
         exponential_delay(host.jitter, mix(~workload.seed, step, rank));
}

void World::note_arrival(uint32_t step, Rank rank) {
  if (step != outcome.steps.size()) return;
  last_arrival_ = now();
  last_rank_ = rank;
}

void World::note_finish(uint32_t step) {
  LC_CHECK(step == outcome.steps.size());
  if (++finished_ == layout.rank_count()) end_step();
}

void World::note_result(Verdict verdict) {
  outcome.inexact += verdict == Verdict::kInexact;
  outcome.wrong += verdict == Verdict::kWrong || (verdict == Verdict::kInexact && scenario.exact());
}

void World::end_step() {
  StepOutcome step{last_arrival_, last_rank_, now()};
  Time start = last_arrival_;
  for (const Leg& leg : events.critical_path(start)) {
    step.path[static_cast<size_t>(leg.stage)] += leg.end - std::exchange(start, leg.end);
  }
  step.floor = floor_of(scenario, outcome.steps.size());
  step.burst_floor = std::max(step.floor, floor_in_bursts(scenario, fabric, last_arrival_));
  outcome.steps.push_back(step);
  finished_ = 0;
  events.forget_causes();
  values.forget_references();
}

}  // namespace lc::sim
