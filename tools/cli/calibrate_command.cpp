#include <iostream>

#include "calibrate/calibrate.hpp"
#include "cli/commands.hpp"
#include "workload/output_file.hpp"

namespace lc::cli {
namespace {

struct CalibrateOptions {
  std::string out;
  double seconds = 6;
  double stall_seconds = 30;
  // --stack: writes a [stack] even if no probe has seen one (sim/machine.hpp has its gain). Off
  // because a stack is looked for anyway, and measuring it takes time. Turn it on if a known tunnel
  // is missed. No gain of the flag was measured, and only the model has a journal entry:
  // journal/tunnelled-machines.md.
  bool stack = false;
};

Duration from_seconds(double seconds) {
  return duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

void run(const CalibrateOptions& options) {
  const std::optional<std::string> text = calibrate::calibrate(
      {from_seconds(options.seconds), from_seconds(options.stall_seconds), options.stack});
  if (!text) return;
  std::cout << *text << std::flush;
  if (!options.out.empty())
    workload::write_file(options.out, [&](std::ostream& out) { out << *text; });
}

}  // namespace

void add_calibrate_command(CLI::App& app) {
  auto options = std::make_shared<CalibrateOptions>();
  CLI::App& command = *app.add_subcommand(
      "calibrate", "Measure a job's machines for the simulator, as the program of every rank");
  command.add_option("-o,--out", options->out, "Where rank 0 writes the machine file it prints");
  command
      .add_option("--seconds", options->seconds,
                  "For cores and links; a stack takes twice as long [6]")
      ->check(CLI::Range(0.1, 60.0).description(""));
  command.add_option("--stall-seconds", options->stall_seconds, "For counting rare stalls [30]")
      ->check(CLI::Range(0.1, 600.0).description(""));
  command.add_flag("--stack", options->stack,
                   "Take it that the cores carry the packets [if they are seen to]");
  command.callback([options] { run(*options); });
}

}  // namespace lc::cli
