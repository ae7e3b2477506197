#pragma once

// A machine file holds typical figures, but a collective waits for the slowest node. This table
// shows how far the probes' rounds spread, so that a reader can tell when the model is too hopeful.

#include <string>

#include "calibrate/stack_fit.hpp"

namespace lc::calibrate {

// As comment lines of a machine file.
std::string spread_table(const StackCosts& cpu_costs);

}  // namespace lc::calibrate
