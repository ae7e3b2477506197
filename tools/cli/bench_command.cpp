#include <cstdlib>
#include <filesystem>
#include <iostream>

#include "base/environment.hpp"
#include "bench/bench.hpp"
#include "bench/library_collectives.hpp"
#include "cli/commands.hpp"

namespace lc::cli {
namespace {

// The setting that made a recording may still be there when it is played.
void keep_trace_out_of(const std::filesystem::path& workload) {
  std::error_code ignored;
  if (equivalent(workload, environment_value("LATECOMER_TRACE").value_or(""), ignored))
    ::setenv("LATECOMER_TRACE", (workload / "bench").c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
}

}  // namespace

void add_bench_command(CLI::App& app) {
  auto options = std::make_shared<bench::BenchOptions>();
  CLI::App& command = *app.add_subcommand("bench", "Play a workload, as the program of every rank");
  workload::add_play_options(command, options->play);
  bench::add_bench_options(command, *options);
  command.callback([options] {
    // The library has one pacer for a process, so it is a setting and not part of the API.
    const std::string& pacing = options->play.pacing;
    if (!pacing.empty())
      ::setenv("LATECOMER_PACING", pacing.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
    keep_trace_out_of(options->folder);
    const int code = bench::run_bench(*bench::join_through_library(options->play), *options,
                                      std::cout, std::cerr);
    if (code != EXIT_SUCCESS) throw CLI::RuntimeError(code);
  });
}

}  // namespace lc::cli
