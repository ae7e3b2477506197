#include "cli/sim_options.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <filesystem>
#include <set>

#include "base/error.hpp"

namespace lc::cli {
namespace {

namespace fs = std::filesystem;

fs::path shipped_machines_folder() {
  std::error_code ignored;
  const fs::path bin = fs::read_symlink("/proc/self/exe", ignored).parent_path();
  const fs::path installed = bin / LATECOMER_BIN_TO_DATA / "latecomer/machines";
  return fs::exists(installed, ignored) ? installed : bin / "../share/latecomer/machines";
}

// A folder of that name is no obstacle: it is likely to be the workload.
fs::path find_machine(const std::string& name) {
  std::error_code ignored;
  if (fs::exists(name, ignored) && !fs::is_directory(name, ignored)) return name;
  std::set<std::string> shipped;
  for (const auto& entry : fs::directory_iterator(shipped_machines_folder(), ignored)) {
    const fs::path& file = entry.path();
    if (file.extension() != ".toml") continue;
    if (file.stem() == name) return file;
    shipped.insert(file.stem());
  }
  throw Error(LC_ERR_ARGUMENT, fmt::format("--machine {}: no such file, and not one of: {}", name,
                                           fmt::join(shipped, ", ")));
}

// The shipped table is of the libfabric transport. Where cores copy into sockets, the machine's own
// figures include our transport.
void add_cost_options(CLI::App& command, sim::Scenario& scenario) {
  const CLI::Option* file =
      command
          .add_option(
              "--engine-costs",
              "A table of our own code's costs, or none [as measured, if cards move the bytes]")
          ->type_name("FILE");
  const CLI::Option* scale = command.add_option("--engine-cost-scale", "Multiplies them all [1]")
                                 ->type_name("FLOAT")
                                 ->default_str("1")
                                 ->check(CLI::Range(0.0, 1e3).description(""));
  const CLI::Option* rows =
      command.add_option("--script-costs", "A table of what the rows of scripts cost, or none")
          ->type_name("FILE");
  command.parse_complete_callback([&scenario, file, rows, scale] {
    std::string path = *file ? file->as<std::string>() : "none";
    if (!*file && !scenario.machine.host.copies_payloads())
      path = shipped_machines_folder() / "costs/engine.toml";
    if (path != "none") scenario.engine_costs = sim::read_engine_costs(path, scale->as<double>());
    if (path != "none") path = shipped_machines_folder() / "costs/scripts.toml";
    if (*rows) path = rows->as<std::string>();
    if (path != "none") scenario.row_costs = sim::read_row_costs(path, scale->as<double>());
  });
}

void add_choice_options(CLI::App& command, sim::Choices& choices) {
  const auto radix = CLI::Range(2, 1024).description("");
  command
      .add_option_function<std::string>(
          "--scripts",
          [&](const std::string& names) {
            choices.tuning.scripted = protocol::Scripted::parse(names);
          },
          "As LATECOMER_SCRIPTS [none]")
      ->group(kChoicesGroup);
  command
      .add_option("--row-nodes", choices.tuning.row_nodes,
                  "The grid's first dimension [chosen online]")
      ->each([&](const std::string&) { choices.tuning.row_forced = true; })
      ->check(radix)
      ->group(kChoicesGroup);
  command.add_option("--upper-radix", choices.tuning.upper_radix, "Its other dimensions [8]")
      ->check(radix)
      ->group(kChoicesGroup);
  command.add_option("--engines", choices.tuning.engines, "Engines on a node [by its ranks]")
      ->check(CLI::Range(1U, protocol::kMostEngines))
      ->group(kChoicesGroup);
  command
      .add_option("--tree-radix", choices.tuning.tree_radix,
                  "Of the agreement's tree [chosen online]")
      ->check(radix)
      ->group(kChoicesGroup);
  command
      .add_option_function<std::string>(
          "--disable",
          [&](const std::string& names) {
            choices.tuning.disabled = protocol::parse_mechanisms(names);
          },
          "Mechanisms to do without, between commas")
      ->group(kChoicesGroup);
  add_time(command, "--late-threshold-us", choices.late_threshold,
           "Silence taken for lateness [a round trip]")
      ->group(kChoicesGroup);
  add_time(command, "--early-fold-delay-us", choices.early_fold_delay,
           "The same, within a node [10]")
      ->group(kChoicesGroup);
}

}  // namespace

sim::Machine read_named_machine(const std::string& name) {
  return sim::read_machine(find_machine(name));
}

void add_machine_options(CLI::App& command, sim::Scenario& scenario) {
  const auto read = [&scenario](const std::string& name) {
    scenario.machine = read_named_machine(name);
  };
  command
      .add_option_function<std::string>(
          "--machine", read, "A machine file, or the name of one that is shipped, such as karsvik")
      ->required();
  add_cost_options(command, scenario);
  scenario.warmup_steps = 10;
  command.add_option("-w,--warmup", scenario.warmup_steps, "Steps before the clock starts [10]")
      ->check(CLI::Range(0U, workload::kMaxSteps).description(""));
}

void add_model_options(CLI::App& command, sim::Scenario& scenario) {
  add_machine_options(command, scenario);
  command.add_option("--noise-seed", scenario.noise_seed,
                     "For other stalls, jitter and placement [0]");
  command.add_flag("--ignore-switches", scenario.choices.ignores_switches,
                   "As if the library were not told which switch each node is on");
  command.add_flag("--plain-sums", scenario.plain_sums,
                   "Keep the library's schedule, but round after every addition");
  command.add_option("--train-packets", scenario.train_packets, "Packets that move as one [4]")
      ->check(CLI::Range(1, 1024).description(""));
  add_choice_options(command, scenario.choices);
}

}  // namespace lc::cli
