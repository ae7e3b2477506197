// A job with planted lateness. Each step issues three collectives and then waits for all three.

#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <thread>

#include "latecomer/latecomer.hpp"

namespace {

struct Options {
  int steps = 10;
  std::vector<int> late;
  int late_ms = 0;
  std::vector<int> held;
  std::string until;
  bool lose_last = false;
  bool free_failed = false;
  bool local = false;
  bool brief = false;
};

void step(latecomer::Communicator& comm, bool local) {
  std::vector<double> energy(1, 1.0);
  std::vector<double> forces(20'000, 1.0);
  std::array requests{comm.ibarrier(), comm.iallreduce(energy, energy),
                      comm.iallreduce(forces, forces)};
  if (local) requests.back().wait_local();
  for (latecomer::Request& request : requests) request.wait();
  if (energy[0] != comm.size() || forces.back() != comm.size()) std::abort();
}

void run(latecomer::Communicator& comm, const Options& options) {
  const auto is_among = [&](const std::vector<int>& ranks) {
    return std::ranges::count(ranks, comm.rank()) > 0;
  };
  for (int i = 0; i < options.steps; ++i) {
    if (is_among(options.late))
      std::this_thread::sleep_for(std::chrono::milliseconds(options.late_ms));
    options.brief ? comm.barrier() : step(comm, options.local);
  }
  fmt::print("ready {} {}\n", comm.rank(), ::getpid());
  std::fflush(stdout);
  while (is_among(options.held) && !std::filesystem::exists(options.until))
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  if (comm.allreduce(1.0) != comm.size()) std::abort();
}

std::optional<latecomer::Communicator> without_last_rank(latecomer::Communicator& comm) {
  const bool last = comm.rank() == comm.size() - 1;
  if (last) comm.abort();
  if (lc_barrier(comm.get()) != LC_ERR_FAILED) std::abort();
  return last ? std::nullopt : std::optional(comm.shrink());
}

}  // namespace

int main(int argc, char** argv) {
  Options options;
  CLI::App app;
  app.add_option("--steps", options.steps);
  app.add_option("--late", options.late, "These ranks sleep before each step");
  app.add_option("--late-ms", options.late_ms);
  app.add_option("--held", options.held, "These ranks stay out of the last allreduce...");
  app.add_option("--until", options.until, "...until this file exists");
  app.add_flag("--lose-last", options.lose_last, "Work on a copy that is shrunk by the last rank");
  app.add_flag("--free-failed", options.free_failed, "And free the copy that has failed");
  app.add_flag("--local", options.local, "Wait for local completion first");
  app.add_flag("--brief", options.brief, "Make each step one blocking barrier");
  CLI11_PARSE(app, argc, argv);

  latecomer::Communicator world = latecomer::Communicator::init();
  if (options.lose_last) {
    std::optional<latecomer::Communicator> copy = world.dup();
    auto survivors = without_last_rank(*copy);
    if (options.free_failed) copy.reset();
    if (survivors) run(*survivors, options);
  } else {
    run(world, options);
  }
}
