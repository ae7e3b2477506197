#include <fmt/core.h>

#include "cli/commands.hpp"

int main(int argc, char** argv) {
  CLI::App app("Exact collectives for ranks that arrive at different times.", "latecomer");
  app.set_version_flag("--version", "latecomer " LATECOMER_VERSION);
  app.require_subcommand(1);

  lc::cli::add_run_command(app, std::span(argv, argc));
  lc::cli::add_info_command(app);
  lc::cli::add_status_command(app);
  lc::cli::add_sim_command(app);
  lc::cli::add_bench_command(app);
  lc::cli::add_calibrate_command(app);
  lc::cli::add_sweep_command(app);
  lc::cli::add_workload_command(app);
  lc::cli::add_report_command(app);

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "latecomer: {}\n", error.what());
    return EXIT_FAILURE;
  }
  return EXIT_SUCCESS;
}
