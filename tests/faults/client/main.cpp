// The program that the ranks run in fault tests. It uses only the public API. See ../README.md.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <stdexcept>

#include "faults/client/player.hpp"

namespace lc::faults {
namespace {

void add_load_options(CLI::App& app, Options& options) {
  app.add_option("--load", options.load,
                 "step: the MD step; small: 8-byte sums; others: the other collectives; splits: "
                 "short-lived communicators; creates: the same by lc_comm_create; threads: three "
                 "communicators at once; sizes: sums of many sizes; shared: sums with one "
                 "result for each node; training: averages, 16-bit floats and allgatherv; "
                 "further: bounded halos, all-to-alls, gathers, scatters and sums of terms")
      ->check(CLI::IsMember({"step", "small", "others", "splits", "creates", "threads", "sizes",
                             "shared", "training", "further", "blocks"}));
  app.add_option("--order", options.order)->check(CLI::IsMember({"overlapped", "blocking"}));
  app.add_option("--completion", options.completion, "local: confirm a batch before the next")
      ->check(CLI::IsMember({"agreed", "local"}));
  app.add_option("--buffers", options.buffers, "Of the step's vector")
      ->check(CLI::IsMember({"shared", "private", "in-place", "shared-in-place"}));
  app.add_option("--vector-bytes", options.vector_bytes)->check(CLI::Range(8.0, 1e12));
  app.add_option("--halo-bytes", options.halo_bytes)->check(CLI::Range(8.0, 1e9));
  app.add_option("--binades", options.binades, "That a vector spans; only few can be packed")
      ->check(CLI::Range(1, 41));
  app.add_option("--weight-binades", options.weight_binades, "That the terms of one sum span")
      ->check(CLI::Range(1, 800));
  app.add_flag("--owned", options.owned,
               "Each rank fills one stretch of a vector; the rest is zero");
  app.add_option("--hard-sums", options.hard_sums,
                 "Elements of a vector that cancel or nearly tie");
  app.add_option("--steps-per-vote", options.steps_per_vote, "MD steps between votes on stopping");
  app.add_option("--compute-us", options.compute_us, "Every rank sleeps this long before a batch");
  app.add_option("--late-us", options.late_us, "And one rank, a different one each time, this too");
  app.add_option("--late-rank", options.late_rank, "Unless it is always this one");
  app.add_option("--overlap-us", options.overlap_us, "Between issuing a batch and waiting for it");
  app.add_option("--wait-us", options.wait_us, "Wait for requests in slices of this length");
  app.add_option("--stall-us", options.stall_us, "Once, in the second cycle, it is this late");
  app.add_flag("--abort", options.abort, "And then it calls lc_comm_abort");
  app.add_option("--rest-us", options.rest_us, "Once, in the second cycle, all sleep this long");
  app.add_flag_callback("--one-machine", use_steady_clock,
                        "Record the steady clock, not the wall clock");
  app.add_flag("--spin", options.spin, "Keep a thread busy all the time, to starve shared cores");
}

void add_run_options(CLI::App& app, Options& options) {
  app.add_option("--history", options.history_folder, "The folder to record in")->required();
  app.add_option("--seed", options.seed);
  app.add_option("--keep", options.kept_calls, "Calls kept in detail; 0 suits the job's size");
  app.add_option("--seconds", options.seconds, "Stop this long after start-up");
  app.add_option("--cycles", options.cycles, "Stop after this many cycles on a communicator");
  app.add_option("--stop-file", options.stop_file, "Stop when any rank sees this file");
  app.add_flag("--shrink", options.shrink, "After an error, go on with the survivors");
  app.add_option("--rejoin", options.rejoin_s, "But first wait this many seconds for all ranks");
  app.add_flag("--restarted", options.restarted, "This process poses as a rank that has died");
  app.add_option("--trap", options.trap_phase, "The phase in which ranks signal themselves")
      ->check(CLI::IsMember({"init", "split", "shrink", "rejoin", "last", "free", "ready"}));
  app.add_option("--trap-ranks", options.trap_ranks)->delimiter(',');
  app.add_option("--trap-signal", options.trap_signal, "The signal's number");
  app.add_option("--trap-us", options.trap_us, "How long after entering the phase");
  app.add_option("--trap-cycle", options.trap_cycle, "The one in which `ready` is a phase");
}

void add_quitting_options(CLI::App& app, Options& options) {
  app.add_option("--quit", options.quits, "RANK:COMMUNICATOR, which it frees instead of shrinking")
      ->delimiter(',');
  app.add_option("--dawdle-ranks", options.dawdling_ranks)->delimiter(',');
  app.add_option("--dawdle-us", options.dawdle_us, "They act this long after the world's verdict");
  app.add_option("--stay-us", options.stay_us, "A rank that does not go on runs this much longer");
  app.add_option("--stay-with", options.stay_with,
                 "own: a communicator of itself alone, which keeps it in the job; failed: also one "
                 "on which it has no verdict, neither shrunk nor freed")
      ->check(CLI::IsMember({"nothing", "own", "failed"}));
}

lc_comm* make_own_communicator(lc_comm* world) {
  const auto gather = [](const void* mine, void* all, size_t bytes, void* /*context*/) {
    std::memcpy(all, mine, bytes);
    return 0;
  };
  const int rank = lc_comm_rank(world);
  lc_comm* own = nullptr;
  if (lc_comm_create(world, &rank, 1, gather, nullptr, &own) != LC_OK) {
    throw std::runtime_error(lc_last_error());
  }
  return own;
}

bool run_world(Process& process) {
  const Options& options = process.options();
  lc_comm* world = process.world();
  lc_comm* own =
      world != nullptr && options.stay_with != "nothing" ? make_own_communicator(world) : nullptr;
  std::jthread spinner([&](const std::stop_token& stop) {
    while (options.spin && !stop.stop_requested()) continue;
  });
  const bool finished = world != nullptr && play(process, world, "w", options.load);
  if (!finished) process.stay();
  process.threads().clear();
  if (own != nullptr && lc_comm_free(own) != LC_OK) throw std::runtime_error(lc_last_error());
  process.history().log("exit");
  return finished;
}

bool run(const Options& options) {
  auto process = std::make_unique<Process>(options);
  for (process->join(); process != nullptr; process = process->take_next()) {
    if (run_world(*process)) return true;
  }
  return false;
}

}  // namespace
}  // namespace lc::faults

int main(int argc, char** argv) {
  CLI::App app("Plays collectives and records what was sent and got back, for check.py.");
  app.option_defaults()->always_capture_default();
  lc::faults::Options options;
  lc::faults::add_run_options(app, options);
  lc::faults::add_load_options(app, options);
  lc::faults::add_quitting_options(app, options);
  CLI11_PARSE(app, argc, argv);
  try {
    return lc::faults::run(options) ? 0 : 1;
  } catch (const std::exception& error) {
    fmt::print(stderr, "fault_client: {}\n", error.what());
    return 2;
  }
}
