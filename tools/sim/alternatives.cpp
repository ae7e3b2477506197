#include "sim/alternatives.hpp"

#include "sim/mpi.hpp"

namespace lc::sim {

namespace {

// As the best that a site could tune its MPI to.
constexpr uint32_t kPipelinedPieceBytes = 64 * kKiB;

void play_over_sockets(Scenario& scenario, const HostFigures& sockets) {
  HostFigures& host = scenario.machine.host;
  host.message_cpu = sockets.message_cpu;
  host.byte_cpu_ns = sockets.byte_cpu_ns;
  host.checksum_ns = sockets.checksum_ns;
  host.wake = sockets.wake;
  scenario.engine_costs.clear();
}

}  // namespace

std::vector<Alternative> alternatives_for(const Scenario& program, const HostFigures& sockets) {
  Scenario unchanged = program;
  unchanged.play.buffers = workload::Buffers::kPrivate;
  Scenario ported = program;
  ported.play.order = workload::Order::kOverlapped;
  ported.play.buffers = workload::Buffers::kShared;

  std::vector<Alternative> all;
  const auto add = [&](const char* key, const char* text, const Scenario& from) -> Scenario& {
    return all.emplace_back(Alternative{key, text, from}).scenario;
  };
  play_on_mpi(add("mpi", "on MPI", unchanged));
  Scenario& tuned = add("tuned_mpi", "on an MPI that pipelines short pieces", unchanged);
  play_on_mpi(tuned);
  tuned.choices.tuning.piece_bytes = kPipelinedPieceBytes;
  add("shim", "under the shim", unchanged);
  add("ported", "ported: nonblocking calls, library buffers", ported);
  if (!obstacle_to_scripts(ported)) {
    add("scripts", "ported, with LATECOMER_SCRIPTS=long,halo", ported).choices.tuning.scripted = {
        .short_calls = true, .long_sums = true, .halos = true};
  }
  if (!program.machine.host.copies_payloads())
    play_over_sockets(add("tcp", "ported, over TCP", ported), sockets);
  add("faster_links", "ported, with links twice as fast", ported)
      .machine.fabric.link.bytes_per_ns *= 2;
  add("nobody_late", "ported, with nobody late", ported).workload.late.clear();
  return all;
}

}  // namespace lc::sim
