#pragma once

// A rank without the shim would take the shim's own collectives, and the slots of a carried sum,
// for the counterparts of its sums. So wherever processes first meet, in MPI_Init or in a call that
// makes a communicator from none, they first show each other that they have the shim.
//
// MPI has no message that is sure to match nothing: a send matches MPI_ANY_TAG, and constructors
// are made of allreduces. But each kind of blocking collective matches only its own kind. So the
// ranks greet each other by MPI_Alltoallw, which is rare and no sum, and none goes on before it has
// heard of all. If that takes LATECOMER_STARTUP_TIMEOUT, the job ends.

#include "mpi/real_mpi.hpp"

namespace lc::mpi {

// Both are collective, and return MPI's code.
int call_roll_of_world();
// For ranks that have not agreed on their settings. The job ends unless they chose the same sums.
int call_roll(MPI_Comm comm);

}  // namespace lc::mpi
