#include <fmt/core.h>
#include <sys/resource.h>

#include "cli/commands.hpp"
#include "status/json.hpp"
#include "status/text.hpp"

namespace lc::cli {

namespace {

struct Options {
  std::optional<pid_t> pid;
  bool json = false;
};

// Every communicator on the machine takes a descriptor.
void allow_many_files() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

void print_status(const Options& options) {
  allow_many_files();
  const std::vector<status::Job> jobs = status::find_jobs(options.pid);
  if (jobs.empty()) {
    throw std::runtime_error(fmt::format(
        "found no job {} that you may read, and that uses this version of the library",
        options.pid ? fmt::format("at or under pid {}", *options.pid) : "on this machine"));
  }
  if (options.json) return fmt::print("{}\n", status::to_json_text(jobs));
  for (const status::Job& job : jobs) {
    fmt::print("{}{}", &job == jobs.data() ? "" : "\n", to_text(job, status::Occasion::kRunning));
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand(
      "status", "Show who a running job is waiting for, who is late, and what was chosen");
  command->add_option("pid", options->pid, "A rank or the launcher; by default, all your jobs here")
      ->check(CLI::PositiveNumber);
  command->add_flag("--json", options->json, "Print everything, for programs");
  command->callback([options] { print_status(*options); });
}

}  // namespace lc::cli
