#include <iostream>
#include <thread>

#include "base/clock.hpp"
#include "cli/commands.hpp"
#include "cli/sim_options.hpp"
#include "sim/sweep.hpp"
#include "workload/output_file.hpp"
#include "workload/progress_bar.hpp"

namespace lc::cli {
namespace {

struct SweepOptions {
  sim::Sweep sweep;
  std::vector<double> late_us;
  std::vector<double> burst_gap_us;
  std::string data{name_of(workload::Workload().data)};
  uint32_t jobs = std::max(1U, std::thread::hardware_concurrency());
  std::string out;
};

SweepOptions default_options() {
  const workload::Disturbance disturbance;
  SweepOptions options{.late_us = {workload::to_us(disturbance.late)},
                       .burst_gap_us = {workload::to_us(disturbance.burst_gap)}};
  sim::Sweep& sweep = options.sweep;
  sweep.base.workload.steps = 20;
  sweep.ranks = {sweep.base.workload.ranks};
  sweep.vector_bytes = {sweep.base.workload.vector_bytes};
  sweep.seeds = {sweep.base.workload.seed};
  sweep.algorithms = {"latecomer"};
  sweep.piece_bytes = {0};
  return options;
}

std::vector<workload::Summary> run_with_progress(const SweepOptions& options) {
  workload::ProgressBar progress(options.sweep.size() * options.sweep.base.turns());
  return run_sweep(options.sweep, options.jobs,
                   [&](uint64_t done) { progress.update(done, monotonic_now()); });
}

void run(SweepOptions& options) {
  sim::Sweep& sweep = options.sweep;
  for (const double us : options.late_us) sweep.lateness.push_back(workload::from_us(us));
  for (const double us : options.burst_gap_us) sweep.burst_gaps.push_back(workload::from_us(us));
  sweep.base.workload.data = *workload::data_kind_named(options.data);
  if (std::ranges::any_of(sweep.vector_bytes, [](uint64_t bytes) { return bytes % 8 != 0; })) {
    throw CLI::ValidationError("--vector-bytes", "must be a multiple of 8");
  }

  workload::check_output_files({options.out});

  const std::vector<workload::Summary> rows = run_with_progress(options);
  const auto write = [&](std::ostream& out) {
    if (sweep.base.play.json || options.out.ends_with(".json")) {
      out << workload::Summary(rows) << '\n';
    } else {
      sim::write_csv(out, rows);
    }
  };
  options.out.empty() ? write(std::cout) : workload::write_file(options.out, write);
  if (std::ranges::any_of(rows, [](const auto& row) { return row["wrong"] != 0; })) {
    throw CLI::RuntimeError(EXIT_FAILURE);
  }
}

void add_axes(CLI::App& command, SweepOptions& options) {
  sim::Sweep& sweep = options.sweep;
  const auto time = CLI::Range(0.0, workload::kMaxTimeUs).description("");
  for (CLI::Option* axis : {
           command.add_option("--ranks", sweep.ranks, "[8192]")
               ->check(CLI::Range(1U, workload::kMaxRanks).description("")),
           command.add_option("--late-us", options.late_us, "[400]")->check(time),
           command.add_option("--burst-gap-us", options.burst_gap_us, "On each link [20000]")
               ->check(time),
           add_size(command, "--vector-bytes", sweep.vector_bytes, "[4M]"),
           command.add_option("--seed", sweep.seeds, "[1]"),
           command.add_option("--algorithm", sweep.algorithms, "[latecomer]")
               ->check(CLI::IsMember(
                   {"latecomer", "binomial", "doubling", "halving", "grid", "grid-agreed"})),
           add_piece_bytes(command, sweep.piece_bytes),
       }) {
    axis->delimiter(',')->allow_extra_args(false)->group("Lists, with commas");
  }
}

void add_shape_options(CLI::App& command, SweepOptions& options) {
  workload::Workload& shape = options.sweep.base.workload;
  const auto count = CLI::Range(1U, workload::kMaxRanks).description("");
  command.add_option("--steps", shape.steps, "[20]")->check(count);
  command.add_option("--ranks-per-node", shape.ranks_per_node, "[8]")->check(count);
  add_time(command, "--compute-us", shape.compute, "[700]");
  add_size(command, "--halo-bytes", shape.halo_bytes, "[16K]");
  const auto& kinds = workload::kDataKindNames;
  command.add_option("--data", options.data, "[forces]")
      ->check(CLI::IsMember(std::vector<std::string>(kinds.begin(), kinds.end())));
}

}  // namespace

void add_sweep_command(CLI::App& app) {
  auto options = std::make_shared<SweepOptions>(default_options());
  CLI::App& command = *app.add_subcommand("sweep", "Simulate every combination of some settings");
  command.add_option("NAMES", options->sweep.workloads, "Public workloads")
      ->delimiter(',')
      ->check(CLI::IsMember(workload::public_workload_names()))
      ->required();
  command.add_option("-o,--out", options->out, "A .csv or .json file [CSV on standard output]");
  command.add_option("-j,--jobs", options->jobs, "Runs at a time [one for each core]")
      ->check(CLI::PositiveNumber.description(""));
  workload::add_play_options(command, options->sweep.base.play);
  command.remove_option(command.get_option("--baseline"));
  add_shape_options(command, *options);
  add_axes(command, *options);
  add_model_options(command, options->sweep.base);
  command.callback([options] { run(*options); });
}

}  // namespace lc::cli
