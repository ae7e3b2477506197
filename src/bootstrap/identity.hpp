#pragma once

#include <string>

#include "base/settings.hpp"

namespace lc::bootstrap {

// Where a process runs, as hashes that are equal for processes that have these things in common.
struct Identity {
  uint64_t node = 0;     // They can open each other's /proc/PID/fd, and are meant to.
  uint64_t network = 0;  // They reach each other over loopback.
};

Identity own_identity(const Settings& settings);

std::string host_name();

}  // namespace lc::bootstrap
