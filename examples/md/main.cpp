// A small molecular dynamics program that outlives the loss of ranks. See examples/README.md.

#include <CLI/CLI.hpp>
#include <cinttypes>
#include <csignal>
#include <random>
#include <thread>

#include "frame.hpp"

namespace md {
namespace {

using latecomer::Communicator;

struct Options {
  Model model;
  uint64_t steps = 200;
  uint64_t report_every = 50;
  std::string frames;
  std::string checkpoint_file;
  uint64_t checkpoint_every = 50;
  // Gets lost ranks back. Measured on 5 namespaces, a kill cost 1.35 s in the median. Off because
  // without restarts a dead rank is waited for in vain. Set it with `latecomer run --max-restarts`.
  // See journal/full-size-again.md.
  double rejoin_s = 0;
  // Off as it is in the library: see lc_wait_local in latecomer.h, and journal/local-completion.md.
  // Its gain in this program was not measured. Turn it on to see how a step is rolled back.
  bool local_completion = false;
  unsigned late_us = 0;
  std::vector<std::string> crashes;  // Each as RANK@STEP, by the rank at the start. Once only.
};

bool leads_node(const Communicator& comm) {
  return comm.rank() == 0 || comm.node(comm.rank() - 1) != comm.node(comm.rank());
}

// A rank's part is its atoms, and then one more whose id is the step. Every node also has the whole
// state on its disk, if there is a file, since both copies of a part may be lost.
void checkpoint(Communicator& comm, Simulation& simulation, const Options& options) {
  std::vector<Atom> part = simulation.own_atoms();
  part.push_back({.id = simulation.step()});
  try {
    comm.save(part);
  } catch (const latecomer::Error& error) {
    // A shrink may have left no place for a second copy.
    if (error.status() != LC_ERR_ARGUMENT) throw;
  }
  if (options.checkpoint_file.empty()) return;
  const Snapshot all = simulation.snapshot();
  if (leads_node(comm)) save(all, options.model, options.checkpoint_file);
}

// An older checkpoint costs only time here, so after an error it takes whatever is left.
std::span<const lc_part> parts_in_memory(Communicator& comm) {
  try {
    return comm.restore().parts;
  } catch (const latecomer::Error& error) {
    if (error.status() != LC_ERR_CHECKPOINT_LOST) throw;
    if (comm.rank() == 0) std::fprintf(stderr, "%s\n", error.what());
    lc_checkpoint left{};
    if (lc_restored(comm.get(), &left) != LC_OK) return {};
    return {left.parts, left.part_count};
  }
}

// The cells may be dealt out anew, so every rank gets all atoms. Without a part it has the crystal.
Snapshot restore(Communicator& comm, const Model& model) {
  Snapshot all{0, std::vector<Atom>(model.atoms())};
  for (const lc_part& part : parts_in_memory(comm)) {
    const std::span atoms = latecomer::elements_of<Atom>(part);
    for (const Atom& atom : atoms.first(atoms.size() - 1)) all.atoms[atom.id] = atom;
    all.step = atoms.back().id;
  }
  const auto bytes = std::as_writable_bytes(std::span(all.atoms));
  comm.allreduce(bytes, bytes, LC_BIT_OR);
  all.step = comm.allreduce(all.step, LC_MAX);
  return all.step > 0 ? all : crystal(model);
}

// From memory, or from any node's disk.
Snapshot newest_snapshot(Communicator& comm, const Options& options) {
  Snapshot own = restore(comm, options.model);
  if (options.checkpoint_file.empty()) return own;
  if (leads_node(comm)) {
    remove_drafts(options.checkpoint_file);
    std::optional<Snapshot> saved = load(options.model, options.checkpoint_file);
    if (saved && saved->step > own.step) own = std::move(*saved);
  }
  const auto [step, holder] = comm.allreduce(
      latecomer::Indexed<int64_t>{static_cast<int64_t>(own.step), comm.rank()}, LC_MAXLOC);
  comm.broadcast(own.atoms, holder);
  own.step = step;
  return own;
}

bool was_restarted() {
  const char* count = std::getenv("LATECOMER_RESTART_COUNT");
  return count != nullptr && std::string_view(count) != "0";
}

void misbehave(const Options& options, int first_rank, uint64_t step) {
  static std::minstd_rand random(std::random_device{}());
  if (options.late_us != 0 && random() % 4 == 0) {
    std::this_thread::sleep_for(std::chrono::microseconds(random() % options.late_us));
  }
  const std::string here = std::to_string(first_rank) + "@" + std::to_string(step);
  if (std::ranges::count(options.crashes, here) != 0 && !was_restarted()) std::raise(SIGKILL);
}

void report(const Simulation& simulation) {
  std::printf("step %6" PRIu64 "  temperature %.6f  energy %.6f  density map %016" PRIx64 "\n",
              simulation.step(), simulation.temperature(), simulation.energy_per_atom(),
              fingerprint(std::as_bytes(simulation.density_map())));
}

void run_to_the_end(Communicator& comm, const Options& options, int first_rank, bool& finished) {
  const bool speaks = comm.rank() == 0;
  Simulation simulation(comm, options.model, newest_snapshot(comm, options));
  if (speaks) {
    std::printf("%" PRIu64 " atoms on %d ranks, from step %" PRIu64 "\n", options.model.atoms(),
                comm.size(), simulation.step());
  }
  if (simulation.step() > options.steps) throw std::runtime_error("the checkpoint is past --steps");
  while (simulation.step() < options.steps) {
    simulation.compute();
    misbehave(options, first_rank, simulation.step());
    simulation.exchange();
    const bool reports = simulation.step() % options.report_every == 0;
    if ((reports && speaks) || !options.local_completion) simulation.confirm();
    if (reports && speaks) report(simulation);
    if (reports && !options.frames.empty()) write_frame(comm, simulation, options.frames);
    if (simulation.step() % options.checkpoint_every == 0) checkpoint(comm, simulation, options);
  }
  const Snapshot last = simulation.snapshot();
  if (speaks)
    std::printf("final state %016" PRIx64 "\n", fingerprint(std::as_bytes(std::span(last.atoms))));
  finished = true;
  comm.barrier();  // Nobody leaves while another may still need it.
}

// Returns nothing if some rank does not come back.
std::optional<Communicator> try_to_rejoin(Communicator& failed, const Options& options) {
  if (options.rejoin_s == 0) return std::nullopt;
  try {
    return failed.rejoin(options.rejoin_s);
  } catch (const latecomer::RanksMissing& missing) {
    if (leads_node(failed)) std::fprintf(stderr, "%s\n", missing.what());
    return std::nullopt;
  }
}

// The free tells of a recording that is cut short. A loss at this point changes no result.
void leave(Communicator& comm) {
  try {
    comm.free();
  } catch (const latecomer::Error& error) {
    if (error.status() != LC_ERR_FAILED) throw;
  }
}

// Starting again from the checkpoint also undoes any step that was ready here but then failed.
void run_through_failures(const Options& options) {
  Communicator comm = Communicator::init();
  const int first_rank = comm.rank();
  bool finished = false;
  for (;;) {
    try {
      run_to_the_end(comm, options, first_rank, finished);
      return leave(comm);
    } catch (const latecomer::Failed& failed) {
      // A rank that has left with an error of its own may be restarted too, and we have its part.
      const bool is_loss = failed.failure().cause == LC_CAUSE_LOST;
      if (!is_loss && failed.failure().cause != LC_CAUSE_ABORTED) throw;
      std::optional<Communicator> world = try_to_rejoin(comm, options);
      if (!world && !is_loss) throw;
      if (!world && finished && !failed.failure().agreed) return;  // The rest have left.
      // The verdict may come after the error. A rank that the others have given up throws here.
      if (!world) comm.await_verdict();
      comm = world ? std::move(*world) : comm.shrink();
      if (comm.rank() == 0) std::printf("%s\n", failed.what());
    }
  }
}

// CLI11 would take a leading zero for octal.
std::string as_decimal(std::string number) {
  while (number.starts_with('0') && std::isdigit(static_cast<unsigned char>(number[1])) != 0)
    number.erase(0, 1);
  return number;
}

void add_options(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--lattice", options.model.lattice_cells, "Unit cells along each edge")
      ->check(CLI::Range(3, 100));
  app.add_option("--thermostat-time", options.model.thermostat_time, "0 for constant energy")
      ->check(CLI::Range(0.01, 1e6) | CLI::Range(0, 0));
  app.add_option("--steps", options.steps);
  app.add_option("--report-every", options.report_every)->check(CLI::PositiveNumber);
  app.add_option("--frames", options.frames, "At each report, write all atoms to FRAMES-STEP.xyz");
  app.add_option("--checkpoint", options.checkpoint_file, "A file to save to and to resume from");
  app.add_option("--checkpoint-every", options.checkpoint_every)->check(CLI::PositiveNumber);
  app.add_option("--rejoin", options.rejoin_s,
                 "After a loss, seconds to wait for all ranks before going on with fewer")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("--local-completion", options.local_completion, "Compute before confirming a step");
  app.add_option("--late-us", options.late_us, "Ranks dawdle at random for up to this long");
  app.add_option("--crash", options.crashes, "RANK@STEP: that rank kills itself there");
  for (CLI::Option* option : app.get_options()) {
    if (option->get_type_name().starts_with("UINT")) option->transform(as_decimal);
  }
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
