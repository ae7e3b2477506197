#pragma once

// Each subcommand of `latecomer` adds itself, with a callback, from its own file. A callback
// chooses a non-zero exit code by throwing CLI::RuntimeError; main prints any other exception.

#include <CLI/CLI.hpp>
#include <span>

namespace lc::cli {

void add_report_command(CLI::App& app);
void add_run_command(CLI::App& app, std::span<char*> argv);
void add_info_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_sim_command(CLI::App& app);
void add_hours_command(CLI::App& app);
void add_bench_command(CLI::App& app);
void add_calibrate_command(CLI::App& app);
void add_sweep_command(CLI::App& app);
void add_workload_command(CLI::App& app);

}  // namespace lc::cli
