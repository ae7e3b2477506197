#include <fmt/core.h>

#include <fstream>

#include "base/error.hpp"
#include "cli/commands.hpp"
#include "report/digest.hpp"
#include "report/page.hpp"
#include "report/perfetto.hpp"

namespace lc::cli {
namespace {

struct ReportOptions {
  std::vector<std::filesystem::path> records;
  std::string page;
  std::string perfetto;
  uint64_t run_steps = 2'400'000;
};

template <typename Writer>
void write_file(const std::string& path, const Writer& write) {
  std::ofstream file(path);
  if (file) write(file);
  if (!file.flush()) throw_errno(LC_ERR_ARGUMENT, "write " + path);
  fmt::print("wrote {}\n", path);
}

void run(ReportOptions& options) {
  if (!options.perfetto.empty() && options.records.size() > 1) {
    throw CLI::ValidationError("--perfetto", "takes one record");
  }
  if (options.page.empty() && options.perfetto.empty()) options.page = "report.html";
  nlohmann::json runs;
  for (const std::filesystem::path& path : options.records) {
    const record::Record record = record::read_record(path);
    if (record.steps.empty()) throw Error(LC_ERR_ARGUMENT, path.string() + " has no finished step");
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
  command.add_option("RECORD", options->records, "Files from --record of bench or sim")->required();
  command.add_option("-o,--output", options->page, "The page to write [report.html]");
  command.add_option("--perfetto", options->perfetto, "Write the recorded step's timeline here");
  command.add_option("--run-steps", options->run_steps, "Give hours for this many steps [2400000]")
      ->check(CLI::PositiveNumber.description(""));
  command.callback([options] { run(*options); });
}

}  // namespace lc::cli
