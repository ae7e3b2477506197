#include <iostream>

#include "cli/commands.hpp"
#include "cli/option_types.hpp"
#include "sim/simulation.hpp"
#include "sim/summary.hpp"
#include "workload/folder.hpp"

namespace lc::cli {
namespace {

struct SimOptions {
  std::string folder;
  std::string machine;
  std::optional<uint32_t> steps;
  sim::Scenario scenario;
};

void run(SimOptions& options) {
  sim::Scenario& scenario = options.scenario;
  scenario.machine = sim::read_machine(options.machine);
  scenario.workload = workload::read_workload(options.folder);
  scenario.workload.steps = std::min(scenario.workload.steps, options.steps.value_or(UINT32_MAX));
  const sim::Outcome outcome = sim::simulate(scenario);
  workload::print_summary(std::cout, sim::summarise(scenario, outcome), scenario.play.json);
  if (outcome.wrong > 0) throw CLI::RuntimeError(EXIT_FAILURE);
}

void add_choice_options(CLI::App& command, sim::Choices& choices) {
  const char* group = "The runtime's choices";
  const auto radix = CLI::Range(2, 1024).description("");
  add_size(command, "--piece-bytes", choices.tuning.piece_bytes, "Between nodes [128K]")
      ->check(CLI::Range(uint64_t{512}, protocol::kOperationBytes).description(""))
      ->group(group);
  command.add_option("--row-nodes", choices.tuning.row_nodes, "The grid's first dimension [32]")
      ->check(radix)
      ->group(group);
  command.add_option("--upper-radix", choices.tuning.upper_radix, "Its other dimensions [8]")
      ->check(radix)
      ->group(group);
  command.add_option("--tree-radix", choices.tuning.tree_radix, "Of the commit's tree [16]")
      ->check(radix)
      ->group(group);
  add_time(command, "--patience-us", choices.patience, "Silence taken for lateness [a round trip]")
      ->group(group);
  add_time(command, "--fold-patience-us", choices.fold_patience, "The same, within a node [10]")
      ->group(group);
  add_size(command, "--backlog-bytes", choices.backlog_bytes, "Given to the card at a time [all]")
      ->check(CLI::PositiveNumber.description(""))
      ->group(group);
  command.add_flag("!--no-engine-help", choices.engine_helps, "Leave all summing to the ranks")
      ->group(group);
}

}  // namespace

void add_sim_command(CLI::App& app) {
  auto options = std::make_shared<SimOptions>();
  sim::Scenario& scenario = options->scenario;
  CLI::App& command = *app.add_subcommand("sim", "Play a workload on a modelled cluster");
  command.add_option("WORKLOAD", options->folder, "A workload's folder")->required();
  command.add_option("--machine", options->machine, "A machine file")->required();
  workload::add_play_options(command, scenario.play);
  command.add_option("--steps", options->steps, "Stop after this many")
      ->check(CLI::PositiveNumber.description(""));
  command.add_flag("--plain-sums", scenario.plain_sums,
                   "Keep the library's schedule, but round after every addition");
  command.add_option("--train-packets", scenario.train_packets, "Packets that move as one [4]")
      ->check(CLI::Range(1, 1024).description(""));
  add_choice_options(command, scenario.choices);
  command.callback([options] { run(*options); });
}

}  // namespace lc::cli
