#pragma once

#include <string>

#include "base/types.hpp"
#include "latecomer/latecomer.h"

namespace lc {

// Everything a user can set, read once at start. docs/settings.md describes each variable.
// A new one needs a field here, a row in settings.cpp and a row in that document.
struct Settings {
  std::string interface;          // LATECOMER_INTERFACE: names or CIDR blocks; ^ excludes.
  std::string ports;              // LATECOMER_PORTS: FIRST-LAST, for every socket that listens.
  std::string node;               // LATECOMER_NODE: ranks with the same value share a node.
  std::string secret;             // LATECOMER_SECRET
  std::string transport = "tcp";  // LATECOMER_TRANSPORT
  std::string pacing = "auto";    // LATECOMER_PACING
  // LATECOMER_TIMEOUT: a lost rank is reported within this long.
  Duration timeout = std::chrono::seconds(2);
  // LATECOMER_WAIT_FOR_STOPPED: a rank that its node can see is stopped counts as late, not lost.
  bool wait_for_stopped = false;
  // LATECOMER_DEADLINE: how long a collective waits for a live rank to arrive; zero is for ever.
  Duration deadline{0};
  // LATECOMER_STARTUP_TIMEOUT: how long lc_init waits for the other ranks.
  Duration startup_timeout = std::chrono::seconds(120);
  // LATECOMER_PATH_SETUP: how long the network may take to open a path.
  Duration path_setup{0};
  // LATECOMER_PIECE_BYTES, LATECOMER_ROW_NODES and LATECOMER_TREE_RADIX: for experiments, these
  // override the library's choices. Zero does not.
  uint64_t piece_bytes = 0;
  uint64_t row_nodes = 0;
  uint64_t engines = 0;
  uint64_t tree_radix = 0;
  std::string disable;             // LATECOMER_DISABLE: likewise, the mechanisms to do without.
  std::string paths_dir;           // LATECOMER_PATHS: where to record the path of every piece.
  std::string trace_dir;           // LATECOMER_TRACE: where to record arrivals, as a workload.
  bool dump_on_error = false;      // LATECOMER_DUMP: print the latest collectives after a failure.
  bool summary = false;            // LATECOMER_SUMMARY: print the status at exit.
  std::string mpi_calls = "auto";  // LATECOMER_MPI_CALLS: those that the MPI shim takes.
  bool mpi_summary = false;        // LATECOMER_MPI_SUMMARY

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
