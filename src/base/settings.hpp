#pragma once

#include <string>

#include "base/types.hpp"
#include "latecomer/latecomer.h"

namespace lc {

// Everything a user can set, read once at start. docs/settings.md describes each variable.
// A new one needs a field here, a row in settings.cpp and a row in that document.
struct Settings {
  std::string interface;  // LATECOMER_INTERFACE: names or CIDR blocks; ^ excludes.
  std::string ports;      // LATECOMER_PORTS: FIRST-LAST, for every socket that listens.
  std::string node;       // LATECOMER_NODE: ranks with the same value share a node.
  std::string switches;   // LATECOMER_SWITCH: overrides what Slurm says.
  std::string job;        // LATECOMER_JOB: only what has one name meets at a rendezvous.
  std::string stage;      // LATECOMER_STAGE: ranks with the same value may run different commands.
  std::string secret;     // LATECOMER_SECRET
  // LATECOMER_TRANSPORT: `auto` or `libfabric` turns on RDMA, so that cards move the bytes, not
  // cores. The gain was not measured. Off because it has run only on software providers and
  // Soft-RoCE, never on RDMA hardware. Try `auto` where every node has a card: it falls back on TCP
  // if its trial fails. See journal/soft-roce-and-auto.md.
  std::string transport = "tcp";
  // LATECOMER_RAILS: above 1, a node uses so many cards at once, and outlives all but one. Measured
  // on two shaped links, a step that they bound took half the time. Off because a machine's second
  // interface is often a slow or an outside network, and short calls took about a fifth longer. Set
  // it where nodes have several like cards. See journal/several-cards.md.
  uint64_t rails = 1;
  std::string pacing = "auto";  // LATECOMER_PACING
  // LATECOMER_TIMEOUT: a lost rank is reported within this long.
  Duration timeout = std::chrono::seconds(2);
  // LATECOMER_WAIT_FOR_STOPPED: a rank that its node can see is stopped counts as late, not lost.
  // Measured, one run each: LAMMPS finished after stops of 4 and 70 s, and failed at 4 s without
  // it. Off because a rank that is never resumed then holds the job up, with no error. Turn it on
  // under a debugger, or if the program cannot shrink; the MPI shim does. See
  // journal/waiting-for-stopped-ranks.md.
  bool wait_for_stopped = false;
  // LATECOMER_DEADLINE: how long a collective waits for a live rank to arrive; zero is for ever. It
  // turns a hang into an error that names the rank; no gain was measured. Off because lateness is
  // no fault, and only the program knows how much is too much. Set it for unattended jobs, above
  // their longest compute. The journal has no entry on the default, only
  // journal/bugs/deadline-and-stopped-ranks.md.
  Duration deadline{0};
  // LATECOMER_STARTUP_TIMEOUT: how long lc_init waits for the other ranks.
  Duration startup_timeout = std::chrono::seconds(120);
  // LATECOMER_PATH_SETUP: how long the network may take to open a path. Measured: with it, 40
  // namespaces whose paths took 3 s passed every fault. Off because some cuts of a link are
  // reported that much later: 17 s with 15, not 2. Set it, as low as will do, if a job fails with
  // an error that names it. See journal/cold-paths.md and
  // journal/telling-faults-from-congestion.md.
  Duration path_setup{0};
  // LATECOMER_PIECE_BYTES, LATECOMER_ROW_NODES and LATECOMER_TREE_RADIX: for experiments, these
  // override the library's choices. Zero does not.
  uint64_t piece_bytes = 0;
  uint64_t row_nodes = 0;
  // LATECOMER_ENGINES: above 1, turns on stripes where the library leaves them off: over TCP, or
  // with a node of under seven ranks. Modelled over RDMA, three make a step 120 to 450 us shorter
  // than one. Off over TCP because they measured no better there than the I/O threads, and on small
  // nodes because no gain was measured. Try them if the engine's core limits the step. See
  // journal/stripes.md, journal/cheap-messages.md and journal/fast-tcp.md.
  uint64_t engines = 0;
  uint64_t tree_radix = 0;
  // LATECOMER_DISABLE: the mechanisms to do without. It shows what one is worth, and is not meant
  // to gain time. Empty because each was kept for a gain, mostly modelled (docs/algorithms.md). Set
  // it to measure one, or to rule one out as the cause of a fault. See journal/what-pays.md.
  std::string disable;
  // Short calls between nodes, and halos, are always played from scripts.
  // LATECOMER_SCRIPTS: what else is played from scripts. Set it only to work on these. `long` takes
  // an eighth off the modelled step, but is off: real runs are level over TCP, and slower in place
  // or over libfabric (journal/long-sums-sending-while-staging.md, journal/slot-carrier.md). `late`
  // lets a late node step out over TCP too, and showed no gain (journal/long-sums-slowest-rank.md).
  std::string scripts;
  // LATECOMER_PATHS: where to record the path of every piece, which a report then shows. Off
  // because it writes a line for every message. Neither gain nor cost was measured, and it has no
  // journal entry. Set it to explain a slow step, and take the timings from another run.
  std::string paths_dir;
  // LATECOMER_TRACE: where to record arrivals, as a workload for `bench` and `sim`. Measured on 4
  // ranks, its median error in lateness was 6 to 7 us. Off because every rank writes a file, at a
  // cost that was not measured. Set it to predict a program at another size. See journal/traces.md.
  std::string trace_dir;
  // LATECOMER_DUMP: print the latest collectives after a failure, which shows who waited for whom.
  // Off because every rank prints. Turn it on to trace a mismatch or a missed deadline. No gain was
  // measured, and it has no journal entry.
  bool dump_on_error = false;
  // LATECOMER_SUMMARY: print the status at exit: who was late, which links queued, and advice. No
  // gain was measured. Off only to keep the program's output its own, since the figures are
  // gathered anyway. Turn it on when a job is slow. See journal/status.md, on those figures.
  bool summary = false;
  // LATECOMER_MPI_CALLS: those that the MPI shim takes. `all` gives the guarantees to the calls
  // that `auto` leaves to MPI. Off because those can be slower: measured on four emulated nodes, a
  // broadcast of 792 bytes took 87 us, and Open MPI's 23. Turn it on if the guarantees matter more
  // than that. See journal/shim-default-choice.md.
  std::string mpi_calls = "auto";
  // LATECOMER_MPI_SUMMARY: print which calls the shim took, and why not the others. No gain was
  // measured. Off to keep the program's output its own. Turn it on for a program's first run, to
  // see which calls have the guarantees. journal/shim-default-choice.md says only what it counts.
  bool mpi_summary = false;
  // LATECOMER_MPI_PLUG_INS: the program may have some, so the shim ends it if it would miss them.
  bool mpi_plug_ins = true;

  bool chooses_transport() const { return transport == "auto" || transport.starts_with("auto:"); }
  bool over_tcp() const { return transport.starts_with("tcp"); }
};

// Throws, naming `name`, if `seconds` is negative or no number.
Duration from_seconds(std::string_view name, double seconds);

// The environment alone, without warnings. Throws on a malformed value.
Settings read_settings();
// The environment, overridden by `config`. Throws on a malformed value; warns of unknown names.
Settings load_settings(const lc_config& config);

struct SettingValue {
  std::string name;
  std::string value;  // In the form that the variable takes, except that the secret is hidden.
};

std::vector<SettingValue> describe(const Settings& settings);

}  // namespace lc
