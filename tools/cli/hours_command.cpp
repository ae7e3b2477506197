#include <fmt/format.h>

#include <iostream>

#include "base/clock.hpp"
#include "cli/commands.hpp"
#include "cli/sim_options.hpp"
#include "sim/alternatives.hpp"
#include "sim/clock/thread_pool.hpp"
#include "sim/results/summary.hpp"
#include "sim/simulation.hpp"
#include "workload/folder.hpp"
#include "workload/progress_bar.hpp"

namespace lc::cli {
namespace {

using workload::Summary;

struct HoursOptions {
  std::string folder;
  uint32_t steps = 10;
  sim::Scenario scenario;
};

std::vector<Summary> simulate_all(std::vector<sim::Alternative>& alternatives) {
  const uint32_t turns = alternatives.front().scenario.turns();
  workload::ProgressBar progress(alternatives.size() * turns);
  std::vector<Summary> summaries;
  for (auto& [key, text, scenario] : alternatives) {
    scenario.threads = sim::useful_threads(scenario, sim::idle_cores());
    const auto show = [&](uint32_t done) {
      progress.update(summaries.size() * turns + done, monotonic_now());
    };
    summaries.push_back(sim::summarise(scenario, sim::simulate(scenario, show)));
  }
  return summaries;
}

void print_table(std::span<const sim::Alternative> alternatives, std::span<const Summary> rows) {
  const Summary& first = rows.front();
  fmt::print("Modelled: {} on {} ranks, with {} calls. Hours are for 2.4 million steps.\n\n",
             first["workload"].get<std::string>(), first["ranks"].get<uint32_t>(),
             first["order"].get<std::string>());
  constexpr std::string_view kLine = "{:<44}{:>10}{:>9}\n";
  fmt::print(kLine, "", "step, us", "hours");
  for (size_t index = 0; const Summary& row : rows) {
    fmt::print(
        kLine, alternatives[index++].text, fmt::format("{:.0f}", row["mean_step_us"].get<double>()),
        row.contains("run_hours") ? fmt::format("{:.2f}", row["run_hours"].get<double>()) : "none");
  }
}

void run(HoursOptions& options) {
  sim::Scenario& program = options.scenario;
  program.workload = workload::read_workload(options.folder);
  workload::follow_recording(program.play, program.workload);
  program.workload.steps = std::min(program.workload.steps, options.steps);
  std::vector<sim::Alternative> alternatives =
      sim::alternatives_for(program, read_named_machine("tcp-100g").host);
  const std::vector<Summary> rows = simulate_all(alternatives);
  workload::warn_of_limits(rows.front());
  if (program.play.json) {
    Summary all;
    for (size_t index = 0; const Summary& row : rows) all[alternatives[index++].key] = row;
    std::cout << all.dump() << '\n';
  } else {
    print_table(alternatives, rows);
  }
  if (std::ranges::any_of(rows, [](const Summary& row) { return row["wrong"] != 0; }))
    throw CLI::RuntimeError(EXIT_FAILURE);
}

}  // namespace

void add_hours_command(CLI::App& app) {
  auto options = std::make_shared<HoursOptions>();
  CLI::App& command = *app.add_subcommand("hours", "Model a run on MPI, under the shim and ported");
  command.add_option("WORKLOAD", options->folder, "A workload's or a recording's folder")
      ->required();
  command.add_option("--steps", options->steps, "Play at most this many of each [10]")
      ->check(CLI::PositiveNumber.description(""));
  workload::add_step_options(command, options->scenario.play);
  for (const char* name : {"--completion", "--compute"})
    command.remove_option(command.get_option(name));
  add_machine_options(command, options->scenario);
  command.callback([options] { run(*options); });
}

}  // namespace lc::cli
