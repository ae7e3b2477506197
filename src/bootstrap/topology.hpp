#pragma once

// Which switches a process's node is under. A *path* names them from the top down, with dots
// between. It only orders the nodes (protocol/core/layout.hpp), so a wrong one costs only time.

#include "base/settings.hpp"
#include "base/switches.hpp"

namespace lc::bootstrap {

// By LATECOMER_SWITCH, or else by Slurm. Throws if the setting is malformed.
Switches own_switches(const Settings& settings, std::string_view host);

}  // namespace lc::bootstrap
