#include "sim/world.hpp"

#include "base/error.hpp"
#include "base/hash.hpp"
#include "sim/clock/noise.hpp"
#include "sim/network/placement.hpp"
#include "sim/results/floor.hpp"

namespace lc::sim {
namespace {

std::vector<uint32_t> placement_of(const Scenario& scenario) {
  return place_on_leaves(scenario.machine.fabric, scenario.nodes(), scenario.machine_seed());
}

protocol::Layout layout_of(const Scenario& scenario) {
  std::vector<uint32_t> nodes(scenario.workload.ranks);
  for (Rank rank = 0; rank < nodes.size(); ++rank) nodes[rank] = scenario.node_of(rank);
  if (scenario.choices.ignores_switches) return protocol::Layout(nodes);
  std::vector<Switches> switches;
  for (const uint32_t leaf : placement_of(scenario))
    switches.push_back({scenario.machine.fabric.pod_of(leaf), leaf});
  return protocol::Layout(nodes, switches);
}

// From the workload's order of the nodes to the layout's.
template <typename T>
std::vector<T> reordered(std::vector<T> by_node, const Scenario& scenario,
                         const protocol::Layout& layout) {
  std::vector<T> all;
  for (NodeId node = 0; node < layout.node_count(); ++node)
    all.push_back(std::move(by_node[scenario.node_of(node, layout)]));
  return all;
}

protocol::Tuning tuning_of(const Scenario& scenario) {
  protocol::Tuning tuning = scenario.choices.tuning;
  tuning.small_bytes = protocol::small_bytes_for(scenario.machine.fabric.packet_bytes);
  tuning.over_sockets = scenario.machine.host.copies_payloads();
  return tuning;
}

// Bytes and ranks are measured over libfabric, and sockets divide that work in another way.
EngineCosts engine_costs_of(const Scenario& scenario) {
  EngineCosts costs = costs_for(scenario.algorithm(), scenario.engine_costs);
  if (!scenario.machine.host.copies_payloads()) return costs;
  return {costs.empty_turn, costs.turn, costs.events};
}

}  // namespace

World::World(const Scenario& run, Fabric::Listener& listener)
    : scenario(run),
      host(run.machine.host),
      algorithm(run.algorithm()),
      tuning(tuning_of(run)),
      layout(layout_of(run)),
      engines(protocol::engine_count(layout, tuning)),
      neighbours(run.workload.ranks),
      program(run.workload, layout, run.play),
      costs(run),
      engine_costs(engine_costs_of(run)),
      ledgers(layout.node_count()),
      streams(layout.node_count()),
      values(run.workload),
      events(layout.node_count(), Fabric::lookahead_for(run.machine.fabric),
             host.common_memory ? 1 : run.threads),
      fabric(run.machine.fabric, reordered(spare_capacities(run.workload), run, layout),
             {run.train_packets, run.machine_seed(), reordered(placement_of(run), run, layout)},
             events, listener),
      totals_(events.partition_count()) {
  for (NodeId node = 0; node < layout.node_count(); ++node) {
    ledgers.of(node).mechanisms().disable(tuning.disabled);
    if (layout.ranks_on(node).size() < engines)
      throw Error(LC_ERR_ARGUMENT, "the model needs a rank for each engine, on every node");
  }
  if (run.times_phases) phases.emplace(layout);
  if (run.recorded_step) recorder.emplace(run, layout, program, *run.recorded_step);
}

Duration World::compute_time(uint32_t step, Rank rank) const {
  const workload::Workload& workload = scenario.workload;
  return scenario.play.main_work(workload) + workload.lateness(scenario.step_played(step), rank) +
         exponential_delay(host.jitter, mix(~scenario.machine_seed(), step, rank));
}

World::OpenStep& World::open_step(uint32_t step) {
  const size_t index = step - outcome.steps.size();
  if (index == open_steps_.size()) open_steps_.emplace_back();
  return open_steps_[index];
}

void World::note_arrival(uint32_t step, Rank rank) {
  const std::lock_guard lock(steps_mutex_);
  if (recorder) recorder->note_arrival(step, rank, now());
  StepOutcome& open = open_step(step).outcome;
  if (std::pair(now(), rank) < std::pair(open.last_arrival, open.last_rank)) return;
  open.last_arrival = now();
  open.last_rank = rank;
}

void World::note_finish(uint32_t step, Rank rank) {
  const std::lock_guard lock(steps_mutex_);
  if (recorder) recorder->note_finish(step, rank, now());
  OpenStep& open = open_step(step);
  ++open.finished_ranks;
  if (std::pair(now(), rank) < std::pair(open.outcome.end, open.last_to_finish)) return;
  open.last_to_finish = rank;
  open.outcome.end = now();
  open.cause = events.cause();
}

void World::note_result(Seq seq, Exactness exactness) {
  totals().last_success = std::max(totals().last_success, seq);
  note_value(exactness);
}

void World::note_value(Exactness exactness) {
  totals().inexact += exactness == Exactness::kInexact;
  totals().wrong +=
      exactness == Exactness::kWrong || (exactness == Exactness::kInexact && scenario.exact());
}

void World::note_activity(Time until) {
  totals().last_activity = std::max(totals().last_activity, until);
}

Time World::last_activity() const {
  return std::ranges::max_element(totals_, {}, &Totals::last_activity)->last_activity;
}

void World::start_bursts(Time origin) {
  fabric.set_spare(reordered(spare_capacities(scenario.workload, origin), scenario, layout));
}

void World::forget_load() {
  for (Totals& part : totals_) part.load = {};
}

void World::gather_totals() {
  for (Totals& part : totals_) {
    outcome.wrong += part.wrong;
    outcome.inexact += part.inexact;
    outcome.last_success = std::max(outcome.last_success, part.last_success);
    outcome.load += part.load;
    std::ranges::move(part.failures, std::back_inserter(outcome.failures));
  }
  std::ranges::sort(outcome.failures, {},
                    [](const Failure& failure) { return std::pair(failure.at, failure.rank); });
}

bool World::close_step() {
  if (open_steps_.empty() || open_steps_.front().finished_ranks < layout.rank_count()) return false;
  StepOutcome& step = outcome.steps.emplace_back(open_steps_.front().outcome);
  Time start = step.last_arrival;
  const std::vector<Leg> path = events.critical_path(open_steps_.front().cause, start);
  if (recorder) recorder->close_step(path);
  for (const Leg& leg : path) {
    step.path[static_cast<size_t>(leg.stage)] += leg.end - std::exchange(start, leg.end);
  }
  step.floor = floor_of(scenario, scenario.step_played(outcome.steps.size() - 1));
  step.burst_floor = std::max(step.floor, floor_in_bursts(scenario, fabric, step.last_arrival));
  if (phases) {
    const uint32_t number = outcome.steps.size() - 1;
    const Time began = number == 0 ? Time(0) : outcome.steps[number - 1].end;
    if (number == scenario.warmup_steps) outcome.phases = {};
    phases->close({number, began, step.last_arrival, step.last_rank}, fabric, outcome.phases);
  }
  open_steps_.pop_front();
  // The next step's path starts at its last arrival, which comes after the end of this one.
  events.forget_causes();
  values.forget_references();
  return true;
}

}  // namespace lc::sim
