// Measures what ranks pay to play scripts over slots: one real node at full speed, against a
// recording of its peers. It prints a table for machines/costs/scripts.toml. See ../README.md.

#include <fmt/format.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/error.hpp"
#include "rig/replay/peers.hpp"
#include "rig/replay/rank.hpp"

namespace lc::replay {
namespace {

constexpr uint32_t kMostRanks = 64;

struct Shared {
  Stage stage;
  std::array<Tally, kMostRanks> tallies;
};

// With too few cores, the processes take turns, and only the checks mean anything.
void start_on_core(uint32_t number, const std::function<void()>& work) {
  cpu_set_t allowed;
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  const pid_t child = ::fork();
  if (child < 0) throw Error(LC_ERR_RESOURCE, "cannot start a process");
  if (child > 0) return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  cpu_set_t one{};
  for (int core = 0, left = number % CPU_COUNT(&allowed); core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed) && left-- == 0) CPU_SET(core, &one);
  }
  ::sched_setaffinity(0, sizeof one, &one);
  work();
  std::_Exit(0);
}

void print_table(const Options& options, std::span<const Tally> tallies) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"reduce_us",          "reduce_control_us",
                                       "forward_us",         "take_control_us",
                                       "take_addend_us",     "take_result_us",
                                       "post_control_us",    "post_addend_us",
                                       "post_result_us",     "end_us",
                                       "closing_report_us",  "closing_sum_us",
                                       "closing_forward_us", "closing_first_take_us",
                                       "closing_take_us",    "closing_post_us",
                                       "# idle_look_us",     "# registration_us",
                                       "# fold_pass_us",     "# sum_pass_us",
                                       "# seal_pass_us",     "# take_pass_us"});
  static_assert(kNames.size() == kJobs);
  const double steps = options.steps - options.warm_up_steps;
  double own_us = 0;
  for (size_t job = 0; job < kJobs; ++job) {
    Tally::Sum all{};
    for (const Tally& tally : tallies)
      all = {all.ns + tally.sums[job].ns, all.count + tally.sums[job].count};
    fmt::print("{} = {:.3f}  # {:.4g} a step\n", kNames[job],
               all.ns / std::max(all.count, 1.0) / 1000, all.count / steps);
    if (static_cast<Job>(job) < Job::kIdleLook) own_us += all.ns / steps / 1000;
  }
  uint64_t interrupted = 0;
  for (const Tally& tally : tallies) interrupted += tally.interrupted;
  fmt::print("# {:.1f} us of own time a step. {} interrupted jobs are left out.\n", own_us,
             interrupted);
}

int run(const Options& options) {
  if (options.steps <= options.warm_up_steps)
    throw Error(LC_ERR_ARGUMENT, "--steps must be more than --warm-up");
  const Scene scene(options);
  void* memory =
      ::mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  Shared& shared = *static_cast<Shared*>(memory);
  for (uint32_t rank = 0; rank < options.ranks; ++rank)
    start_on_core(rank, [&] { play_rank(scene, shared.stage, rank, shared.tallies[rank]); });
  start_on_core(options.ranks, [&] { play_peers(scene, shared.stage); });
  for (int status = 0; ::wait(&status) > 0;) {
    if (status != 0) return 1;
  }
  fmt::print("# Node {} of {}, with {} ranks. All that it sent and found was right.\n", scene.node,
             options.nodes, options.ranks);
  print_table(options, shared.tallies);
  return 0;
}

}  // namespace
}  // namespace lc::replay

int main(int count, char** words) try {
  lc::replay::Options options;
  CLI::App app("Measures the costs of scripts over slots. It needs one core more than --ranks.");
  app.add_option("--ranks", options.ranks)->check(CLI::Range(2U, lc::replay::kMostRanks));
  app.add_flag("--fixed-grid", options.is_fixed_grid, "A script in which no node may step out");
  app.add_option("--piece-bytes", options.piece_bytes)->check(CLI::IsMember({16384, 22528, 32768}));
  app.add_option("--steps", options.steps);
  app.add_option("--warm-up", options.warm_up_steps);
  CLI11_PARSE(app, count, words);
  return lc::replay::run(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "replay: {}\n", error.what());
  return 1;
}
