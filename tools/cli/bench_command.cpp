#include <cstdlib>
#include <iostream>

#include "bench/bench.hpp"
#include "bench/library_collectives.hpp"
#include "cli/commands.hpp"

namespace lc::cli {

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
    const int code = bench::run_bench(*bench::join_through_library(options->play), *options,
                                      std::cout, std::cerr);
    if (code != EXIT_SUCCESS) throw CLI::RuntimeError(code);
  });
}

}  // namespace lc::cli
