#include <fmt/core.h>

#include "base/error.hpp"
#include "cli/commands.hpp"
#include "report/digest.hpp"
#include "report/page.hpp"
#include "report/perfetto.hpp"
#include "workload/output_file.hpp"
#include "workload/trace.hpp"

namespace lc::cli {
namespace {

struct ReportOptions {
  std::vector<std::filesystem::path> records;
  std::string page;
  std::string perfetto;
  uint64_t run_steps = 2'400'000;
};

void write_file(const std::string& path, const workload::Writer& write) {
  workload::write_file(path, write);
  fmt::print("wrote {}\n", path);
}

void run(ReportOptions& options) {
  if (!options.perfetto.empty() && options.records.size() > 1) {
    throw CLI::ValidationError("--perfetto", "takes one record");
  }
  if (options.page.empty() && options.perfetto.empty()) options.page = "report.html";
  nlohmann::json runs;
  for (const std::filesystem::path& path : options.records) {
    const bool is_recording = workload::holds_trace(path);
    if (is_recording && !options.perfetto.empty())
      throw CLI::ValidationError("--perfetto", "a recording has no timeline: use -o");
    const record::Record record =
        is_recording ? record::record_of_recording(path) : record::read_record(path);
    if (record.steps.empty()) throw Error(LC_ERR_ARGUMENT, path.string() + " has no finished step");
    workload::check_output_files({options.page, options.perfetto});
    runs.push_back(report::digest_of(record));
    runs.back()["file"] = path.stem();
    if (options.perfetto.empty()) continue;
    write_file(options.perfetto, [&](std::ostream& out) { report::write_perfetto(out, record); });
  }
  if (options.page.empty()) return;
  write_file(options.page, [&](std::ostream& out) {
    report::write_page(out, std::move(runs), options.run_steps);
  });
}

}  // namespace

void add_report_command(CLI::App& app) {
  auto options = std::make_shared<ReportOptions>();
  CLI::App& command = *app.add_subcommand("report", "Draw real or simulated runs on one HTML page");
  command
      .add_option("RECORD", options->records,
                  "Files from --record of bench or sim, or folders from LATECOMER_TRACE")
      ->required();
  command.add_option("-o,--output", options->page, "The page to write [report.html]");
  command.add_option("--perfetto", options->perfetto, "Write the recorded step's timeline here");
  command.add_option("--run-steps", options->run_steps, "Give hours for this many steps [2400000]")
      ->check(CLI::PositiveNumber.description(""));
  command.callback([options] { run(*options); });
}

}  // namespace lc::cli
