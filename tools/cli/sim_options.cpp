#include "cli/sim_options.hpp"

namespace lc::cli {
namespace {

void add_choice_options(CLI::App& command, sim::Choices& choices) {
  const auto radix = CLI::Range(2, 1024).description("");
  command
      .add_option("--row-nodes", choices.tuning.row_nodes,
                  "The grid's first dimension [chosen online]")
      ->each([&](const std::string&) { choices.tuning.row_forced = true; })
      ->check(radix)
      ->group(kChoicesGroup);
  command.add_option("--upper-radix", choices.tuning.upper_radix, "Its other dimensions [8]")
      ->check(radix)
      ->group(kChoicesGroup);
  command.add_option("--tree-radix", choices.tuning.tree_radix, "Of the tree of reports [16]")
      ->check(radix)
      ->group(kChoicesGroup);
  add_time(command, "--patience-us", choices.late_threshold,
           "Silence taken for lateness [a round trip]")
      ->group(kChoicesGroup);
  add_time(command, "--fold-patience-us", choices.early_fold_delay, "The same, within a node [10]")
      ->group(kChoicesGroup);
}

}  // namespace

void add_model_options(CLI::App& command, sim::Scenario& scenario) {
  const auto read = [&scenario](const std::string& path) {
    scenario.machine = sim::read_machine(path);
  };
  command.add_option_function<std::string>("--machine", read, "A machine file")->required();
  scenario.warmup_steps = 10;
  command.add_option("-w,--warmup", scenario.warmup_steps, "Steps before the clock starts [10]")
      ->check(CLI::Range(0U, workload::kMaxSteps).description(""));
  command.add_flag("--plain-sums", scenario.plain_sums,
                   "Keep the library's schedule, but round after every addition");
  command.add_option("--train-packets", scenario.train_packets, "Packets that move as one [4]")
      ->check(CLI::Range(1, 1024).description(""));
  add_choice_options(command, scenario.choices);
}

}  // namespace lc::cli
