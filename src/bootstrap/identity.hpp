#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/settings.hpp"
#include "base/switches.hpp"

namespace lc::bootstrap {

// Where a process runs, as hashes that are equal for processes that have these things in common.
struct Identity {
  uint64_t wish = 0;    // They are meant to share memory.
  uint64_t access = 0;  // They are one user's.
  // They are in one user namespace and one process namespace, so they can open each other's
  // /proc/PID/fd.
  uint64_t container = 0;
  uint64_t network = 0;  // They reach each other over loopback.
  uint64_t unnamed = 0;  // Their wish and their network would be equal under one host name.
  Switches switches;
};

Identity own_identity(const Settings& settings);

bool share_loopback(const Identity& one, const Identity& other);

struct Nodes {
  std::vector<uint32_t> node_of;  // By rank. They are numbered in order of their lowest rank.
  // The first two ranks that are meant to share memory and cannot, if there are any.
  std::optional<std::pair<JobRank, JobRank>> kept_apart;
};

Nodes find_nodes(std::vector<Identity> ranks);

std::string host_name();

}  // namespace lc::bootstrap
