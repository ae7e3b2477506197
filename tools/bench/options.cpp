#include "bench/options.hpp"

#include <CLI/CLI.hpp>

#include "bench/single_call.hpp"

namespace lc::bench {
namespace {

void add_sweep_options(CLI::App& command, CLI::Option* sweep_flag, SweepOptions& sweep) {
  const auto add = [&](const char* flags, auto& value, const char* help) {
    return command.add_option(flags, value, help)->needs(sweep_flag)->group("Sweep");
  };
  const auto units = CLI::AsSizeValue(/*kb_is_1000=*/false).description("");
  const auto size = CLI::Range(uint64_t{sizeof(double)}, workload::kMaxBytes).description("");
  add("-b,--begin", sweep.begin_bytes, "The first size [8]")->transform(units)->check(size);
  add("-e,--end", sweep.end_bytes, "The largest size [64M]")->transform(units)->check(size);
  add("-f,--factor", sweep.factor, "From one size to the next [2]")->check(CLI::Range(2, 1 << 20));
  add("-n,--steps", sweep.steps, "For each size [1000, down to 20 for the largest]")
      ->check(CLI::Range(1U, workload::kMaxSteps).description(""));
  add("--late-us", sweep.late_us, "Makes one rank late by this much, another in each step")
      ->check(CLI::Range(0.0, workload::kMaxTimeUs).description(""));
  const auto& kinds = workload::kDataKindNames;
  add("--data", sweep.data, "[forces]")
      ->check(CLI::IsMember(std::vector<std::string>(kinds.begin(), kinds.end())));
  add("--collective", sweep.collective,
      "Others have private buffers, and a size is one block's [allreduce]")
      ->check(CLI::IsMember(
          std::vector<std::string>(kCollectiveNames.begin(), kCollectiveNames.end())));
}

}  // namespace

void add_bench_options(CLI::App& command, BenchOptions& options) {
  auto* what = command.add_option_group("What to play");
  what->require_option(1);
  what->add_option("WORKLOAD", options.folder, "A folder, as `latecomer workload` writes");
  auto* sweep = what->add_flag("--sweep", options.sweep.enabled, "One collective, size after size");

  command.add_option("-w,--warmup", options.warmup_steps, "Steps before the clock starts [10]")
      ->check(CLI::Range(0U, workload::kMaxSteps).description(""));
  const auto choose_checking = [&options](const std::string& name) {
    options.checking = name == "due"   ? Checking::kDue
                       : name == "fit" ? Checking::kFit
                                       : Checking::kAll;
  };
  command
      .add_option_function<std::string>(
          "--check", choose_checking,
          "Of each vector a rank checks its share, what fits into the compute time, or all [fit]")
      ->check(CLI::IsMember({"due", "fit", "all"}));
  command.add_option("--times", options.times_file, "A CSV file for every rank's times")
      ->excludes(sweep);
  command.add_option("--phases", options.phases_folder, "A folder for each rank's times of calls")
      ->check(CLI::ExistingDirectory.description(""))
      ->excludes(sweep);
  auto* record = command.add_option("--record", options.record_file, "Write a run record here")
                     ->excludes(sweep);
  command.add_option("--record-step", options.recorded_step, "The step kept in full [the last]")
      ->needs(record);
  add_sweep_options(command, sweep, options.sweep);
}

}  // namespace lc::bench
