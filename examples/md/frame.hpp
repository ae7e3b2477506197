#pragma once

#include <string>

#include "simulation.hpp"

namespace md {

// Collective. Rank 0 writes all atoms to PREFIX-STEP.xyz, with the height of the density map's
// strongest wave. That is near 1 in the crystal, and falls as it melts.
void write_frame(latecomer::Communicator& comm, Simulation& simulation, const std::string& prefix);

}  // namespace md
