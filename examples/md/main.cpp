// A small molecular dynamics program that outlives the loss of ranks. See examples/README.md.

#include <CLI/CLI.hpp>
#include <cinttypes>
#include <csignal>
#include <random>
#include <thread>

#include "simulation.hpp"

namespace md {
namespace {

using latecomer::Communicator;

struct Options {
  Model model;
  uint64_t steps = 200;
  uint64_t report_every = 50;
  std::string checkpoint_file;
  uint64_t checkpoint_every = 50;
  bool local_completion = false;
  unsigned late_us = 0;
  std::vector<std::string> crashes;  // Each as RANK@STEP, by the rank at the start.
};

// FNV-1a, so that two runs can be compared by eye.
uint64_t fingerprint(std::span<const std::byte> bytes) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const std::byte byte : bytes) hash = (hash ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  return hash;
}

Snapshot starting_point(Communicator& comm, const Options& options) {
  Snapshot start = crystal(options.model);
  if (comm.rank() == 0) start = load(options.model, options.checkpoint_file).value_or(start);
  comm.broadcast(std::span(&start.step, 1), 0);
  comm.broadcast(start.atoms, 0);
  return start;
}

// Every node keeps a copy, since any of them may be lost with its disk.
void checkpoint(Communicator& comm, Simulation& simulation, const Options& options) {
  const Snapshot snapshot = simulation.snapshot();
  const int rank = comm.rank();
  if (rank == 0 || comm.node(rank - 1) != comm.node(rank)) {
    save(snapshot, options.model, options.checkpoint_file);
  }
}

void misbehave(const Options& options, int first_rank, uint64_t step) {
  static std::minstd_rand random(std::random_device{}());
  if (options.late_us != 0 && random() % 4 == 0) {
    std::this_thread::sleep_for(std::chrono::microseconds(random() % options.late_us));
  }
  const std::string here = std::to_string(first_rank) + "@" + std::to_string(step);
  if (std::ranges::count(options.crashes, here) != 0) std::raise(SIGKILL);
}

void report(const Simulation& simulation) {
  std::printf("step %6" PRIu64 "  temperature %.6f  energy %.6f  density map %016" PRIx64 "\n",
              simulation.step(), simulation.temperature(), simulation.energy_per_atom(),
              fingerprint(std::as_bytes(simulation.density_map())));
}

void run_to_the_end(Communicator& comm, const Options& options, int first_rank) {
  const bool speaks = comm.rank() == 0;
  Simulation simulation(comm, options.model, starting_point(comm, options));
  if (speaks) {
    std::printf("%" PRIu64 " atoms on %d ranks, from step %" PRIu64 "\n", options.model.atoms(),
                comm.size(), simulation.step());
  }
  while (simulation.step() < options.steps) {
    simulation.compute();
    misbehave(options, first_rank, simulation.step());
    simulation.exchange();
    const bool reports = speaks && simulation.step() % options.report_every == 0;
    if (reports || !options.local_completion) simulation.confirm();
    if (reports) report(simulation);
    if (!options.checkpoint_file.empty() && simulation.step() % options.checkpoint_every == 0) {
      checkpoint(comm, simulation, options);
    }
  }
  const Snapshot end = simulation.snapshot();
  if (speaks) {
    std::printf("final state %016" PRIx64 "\n", fingerprint(std::as_bytes(std::span(end.atoms))));
  }
}

// Starting again from the checkpoint also undoes any step that was ready here but then failed.
void run_through_failures(const Options& options) {
  Communicator comm = Communicator::init();
  const int first_rank = comm.rank();
  for (;;) {
    try {
      return run_to_the_end(comm, options, first_rank);
    } catch (const latecomer::Failed& failed) {
      if (failed.failure().cause != LC_CAUSE_LOST) throw;
      comm = comm.shrink();  // Throws on a rank that the others have given up.
      if (comm.rank() == 0) std::printf("%s\n", failed.what());
    }
  }
}

void add_options(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--lattice", options.model.lattice_cells, "Unit cells along each edge")
      ->check(CLI::Range(3, 100));
  app.add_option("--thermostat-time", options.model.thermostat_time, "0 for constant energy")
      ->check(CLI::Range(0.01, 1e6) | CLI::Range(0, 0));
  app.add_option("--steps", options.steps);
  app.add_option("--report-every", options.report_every)->check(CLI::PositiveNumber);
  app.add_option("--checkpoint", options.checkpoint_file, "A file to save to and to resume from");
  app.add_option("--checkpoint-every", options.checkpoint_every)->check(CLI::PositiveNumber);
  app.add_flag("--local-completion", options.local_completion, "Compute before confirming a step");
  app.add_option("--late-us", options.late_us, "Ranks dawdle at random for up to this long");
  app.add_option("--crash", options.crashes, "RANK@STEP: that rank kills itself there");
}

}  // namespace
}  // namespace md

int main(int argc, char** argv) {
  md::Options options;
  CLI::App app("A Lennard-Jones liquid.");
  md::add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  try {
    md::run_through_failures(options);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return EXIT_FAILURE;
  }
}
