#pragma once

#include <optional>

#include "baselines/baselines.hpp"
#include "protocol/core/stripe.hpp"
#include "protocol/plan/planner.hpp"
#include "sim/fault.hpp"
#include "sim/host/engine_costs.hpp"
#include "sim/machine.hpp"
#include "sim/scripts/row_costs.hpp"
#include "workload/play_options.hpp"
#include "workload/workload.hpp"

namespace lc::sim {

// What the runtime decides for itself.
struct Choices {
  protocol::Tuning tuning;
  // The participant's, which it otherwise measures.
  std::optional<Duration> late_threshold;
  // As if nobody had told the library of the switches, to show what that is worth.
  bool ignores_switches = false;
  // How long no input must have come before an early fold.
  std::optional<Duration> early_fold_delay;
};

// Everything that a run depends on.
struct Scenario {
  workload::Workload workload;
  Machine machine;
  EngineCostTable engine_costs;
  RowCosts row_costs;
  workload::PlayOptions play;
  Choices choices;
  // These come first, and only their wrong results count. All times are from their end.
  uint32_t warmup_steps = 0;
  // Another value draws the machine's stalls, jitter and paths anew, for the same workload.
  uint64_t noise_seed = 0;
  uint32_t train_packets = 4;
  // The library's schedule with plain additions, to show what exactness buys and costs. Modelled, a
  // calm step of 2,048 ranks took 1,123 us, not 1,146 (journal/background-work.md). Off because
  // four runs then gave four results (journal/three-failures.md). Turn it on only for that
  // comparison.
  bool plain_sums = false;
  bool is_mpi = false;  // See mpi.hpp.
  std::vector<Fault> faults;
  Duration timeout = std::chrono::seconds(2);  // As LATECOMER_TIMEOUT.
  bool times_phases = false;                   // Only with scripts.
  std::optional<uint32_t> recorded_step;       // No record is kept without one.
  uint32_t threads = 1;                        // They change nothing but how long the run takes.

  uint32_t nodes() const { return workload.nodes(); }
  NodeId node_of(Rank rank) const { return workload.node_of(rank); }
  // The workload and faults count nodes in the order of their ranks. A layout need not.
  NodeId node_of(NodeId node, const protocol::Layout& layout) const {
    return node_of(layout.ranks_on(node).front());
  }
  protocol::Algorithm algorithm() const { return baselines::named(play.baseline); }
  uint64_t machine_seed() const { return workload.seed + (noise_seed << 32); }
  uint32_t turns() const { return warmup_steps + workload.steps; }
  // Whose lateness a turn plays. The warm-up borrows that of the last steps, as in the benchmark.
  uint32_t step_played(uint32_t turn) const {
    return workload.steps - 1 - (turns() - 1 - turn) % workload.steps;
  }
  // Sums then go over writes into slots. Off because it is off in the library. Turn it on to
  // judge a change to scripts. For what it gains, see journal/where-the-modelled-time-goes.md.
  bool has_scripts() const { return choices.tuning.scripted.any(); }
  bool exact() const { return !plain_sums && is_agreed(algorithm()); }
};

// What keeps the model from playing the scenario from scripts, if anything does.
std::optional<std::string_view> obstacle_to_scripts(const Scenario& scenario);

}  // namespace lc::sim
