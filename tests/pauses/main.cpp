// Runs jobs on the real library while its threads pause at accesses to shared memory: see
// README.md.

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "pauses/job.hpp"

using namespace lc::pauses;

namespace {

struct Options {
  uint64_t first = 0;
  uint64_t seeds = 1;
  uint64_t repeats = 1;
  int jobs = 1;
  int most_failures = 1;
  Variant variant;
};

// Each job has a process of its own, whose end takes the job's ranks with it.
void start_job(uint64_t seed, Variant variant, Coverage& coverage) {
  const pid_t pid = ::fork();
  if (pid < 0) throw std::system_error(errno, std::system_category(), "fork");
  if (pid > 0) return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::_exit(run_job(seed, variant, coverage) ? 0 : 1);
}

int run(const Options& options) {
  auto& coverage = make_inherited<Coverage>();
  const uint64_t total = options.seeds * options.repeats;
  uint64_t started = 0;
  int passed = 0;
  int failed = 0;
  for (uint64_t ended = 0; ended < total && failed < options.most_failures; ++ended) {
    for (; started < std::min(total, ended + options.jobs); ++started)
      start_job(options.first + started % options.seeds, options.variant, coverage);
    int status = 0;
    ::wait(&status);
    ++(status == 0 ? passed : failed);
  }
  fmt::print("{} pauses, at {} of {} points\n{} passed, {} failed\n", coverage.pauses.load(),
             std::ranges::count_if(coverage.paused, std::identity()),
             std::ranges::count_if(coverage.visited, std::identity()), passed, failed);
  fmt::print("{} reads from another rank's slots: {} damaged, {} stalled\n",
             coverage.slot_reads.load(), coverage.damaged_reads.load(),
             coverage.stalled_reads.load());
  // Fewer jobs may all be such that the engines take every body themselves.
  const bool in_vain = options.variant.through_slots && options.seeds >= kSlices &&
                       (coverage.damaged_reads == 0 || coverage.stalled_reads == 0);
  return failed == 0 && !in_vain ? 0 : 1;
}

}  // namespace

int main(int argc, char** argv) {
  Options options;
  CLI::App app(
      "Pauses the library's threads at accesses to shared memory, and checks every result");
  app.add_option("--first", options.first, "The first seed");
  app.add_option("--seeds", options.seeds, "How many seeds, each a job");
  app.add_option("--repeats", options.repeats, "Runs of each seed: timing differs between them");
  app.add_option("--jobs", options.jobs, "How many run at once")->check(CLI::PositiveNumber);
  app.add_option("--most-failures", options.most_failures, "When to stop");
  app.add_flag("--slots", options.variant.through_slots,
               "Every job writes its pieces into a fabric's slots");
  app.add_flag_callback(
      "--further-calls", [&] { options.variant.repertoire = Repertoire::kFurther; },
      "Mostly bounded halos, all-to-alls, gathers, scatters and sums of terms");
  CLI11_PARSE(app, argc, argv);
  return run(options);
}
