#include <iostream>
#include <map>

#include "base/clock.hpp"
#include "cli/commands.hpp"
#include "cli/sim_options.hpp"
#include "sim/footprint.hpp"
#include "sim/mpi.hpp"
#include "sim/results/summary.hpp"
#include "sim/simulation.hpp"
#include "workload/folder.hpp"
#include "workload/output_file.hpp"
#include "workload/progress_bar.hpp"

namespace lc::cli {
namespace {

struct SimOptions {
  std::string folder;
  uint32_t steps = UINT32_MAX;
  std::optional<uint32_t> nodes;
  std::vector<std::string> faults;
  std::string record;
  std::optional<uint32_t> threads;
  sim::Scenario scenario;
};

void place_on(uint32_t nodes, workload::Workload& workload) {
  if (workload.ranks / nodes != workload.ranks_per_node) {
    throw CLI::ValidationError("--nodes", "must leave each the workload's ranks, or one more");
  }
  workload.node_ranks.assign(nodes - workload.ranks % nodes, workload.ranks_per_node);
  workload.node_ranks.resize(nodes, workload.ranks_per_node + 1);
  // The traffic of a link that is gone moves to the last that has none, if there is one.
  std::map<NodeId, NodeId> new_link;
  for (const workload::Burst& burst : workload.bursts) new_link[burst.node] = burst.node;
  auto gone = new_link.lower_bound(nodes);
  for (NodeId node = nodes; node-- > 0 && gone != new_link.end();) {
    if (!new_link.contains(node)) (gone++)->second = node;
  }
  for (workload::Burst& burst : workload.bursts) burst.node = new_link[burst.node];
  std::erase_if(workload.bursts, [&](const auto& burst) { return burst.node >= nodes; });
}

void complete_scenario(SimOptions& options) {
  sim::Scenario& scenario = options.scenario;
  workload::Workload& workload = scenario.workload = workload::read_workload(options.folder);
  workload::follow_recording(scenario.play, workload);
  workload.steps = std::min(workload.steps, options.steps);
  if (options.nodes) place_on(*options.nodes, workload);
  scenario.threads = options.threads.value_or(sim::useful_threads(scenario, sim::idle_cores()));
  for (const std::string& fault : options.faults) {
    scenario.faults.push_back(sim::parse_fault(fault, workload));
  }
  if (!options.record.empty())
    scenario.recorded_step = scenario.recorded_step.value_or(workload.steps - 1);
  if (scenario.recorded_step >= workload.steps) {
    throw CLI::ValidationError("--record-step", "must be below " + std::to_string(workload.steps));
  }
  if (scenario.is_mpi) sim::play_on_mpi(scenario);
}

sim::Outcome simulate_with_progress(const sim::Scenario& scenario) {
  sim::refuse_if_too_large(scenario, workload::available_memory_bytes());
  sim::prefer_huge_pages(sim::footprint_bytes(scenario));
  workload::ProgressBar progress(scenario.turns());
  return sim::simulate(scenario, [&](uint32_t done) { progress.update(done, monotonic_now()); });
}

void run(SimOptions& options) {
  complete_scenario(options);
  workload::check_output_files({options.record});
  sim::Outcome outcome = simulate_with_progress(options.scenario);
  const workload::Summary summary = sim::summarise(options.scenario, outcome);
  if (options.scenario.times_phases) std::cout << sim::text_of(outcome.phases) << '\n';
  workload::print_summary(std::cout, summary, options.scenario.play.json);
  if (outcome.record) {
    outcome.record->summary = summary;
    write_record(*outcome.record, options.record);
  }
  if (outcome.wrong > 0) throw CLI::RuntimeError(EXIT_FAILURE);
}

}  // namespace

void add_sim_command(CLI::App& app) {
  auto options = std::make_shared<SimOptions>();
  sim::Scenario& scenario = options->scenario;
  CLI::App& command = *app.add_subcommand("sim", "Play a workload on a modelled cluster");
  command.add_option("WORKLOAD", options->folder, "A workload's folder")->required();
  workload::add_play_options(command, scenario.play);
  command.add_flag("--mpi", scenario.is_mpi, "Play a production MPI in place of the library")
      ->excludes("--baseline", "--pacing");
  command.add_option("--steps", options->steps, "Stop after this many")
      ->check(CLI::PositiveNumber.description(""));
  command
      .add_option("--nodes", options->nodes, "Fewer than the workload's: the last get a rank more")
      ->check(CLI::PositiveNumber.description(""));
  command
      .add_option("--threads", options->threads,
                  "They change only how long it takes [one for 64 nodes, if cores are idle]")
      ->check(CLI::Range(1, 256).description(""));
  CLI::Option* record = command.add_option("--record", options->record, "Write a run record here");
  command.add_option("--record-step", scenario.recorded_step, "The step kept in full [the last]")
      ->needs(record);
  command
      .add_option("--fault", options->faults,
                  "kill:RANKS@US, pause:RANKS@US+US or cut:NODES@US[+US]; may be repeated")
      ->allow_extra_args(false);
  add_time(command, "--timeout-us", scenario.timeout, "As LATECOMER_TIMEOUT [2000000]")
      ->check(CLI::Range(1e3, 1e9).description(""));
  add_model_options(command, scenario);
  command.add_flag("--phases", scenario.times_phases, "Begin with a table of where the time goes")
      ->needs("--scripts");
  add_piece_bytes(command, scenario.choices.tuning.piece_bytes)->each([&](const std::string&) {
    scenario.choices.tuning.piece_forced = true;
  });
  command.callback([options] { run(*options); });
}

}  // namespace lc::cli
