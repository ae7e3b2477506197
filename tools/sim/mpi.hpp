#pragma once

// What stands for a production MPI. Each node sums its ranks' private vectors, and the nodes halve
// and double (Rabenseifner's algorithm), one slice after the other. Sums are plain, and nothing is
// checked, paced or agreed. It pays the machine's own costs of a message, and none of our code's.
// docs/validation.md compares it with real runs of Open MPI.

#include "sim/scenario.hpp"

namespace lc::sim {

// It keeps a piece size that is forced.
void play_on_mpi(Scenario& scenario);

}  // namespace lc::sim
