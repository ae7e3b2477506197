#pragma once

// A rank without the shim would take the shim's own collectives, and the slots of a carried sum,
// for the counterparts of its sums. So wherever processes first meet, in MPI_Init or in a call that
// makes a communicator from none, they first show each other that they have the shim.
//
// A rank without the shim must get no data from that. A send matches MPI_ANY_TAG, and most
// constructors are made of allreduces. So under Open MPI the greetings have a tag that no program
// can name. Elsewhere, MPI_Intercomm_merge matches only constructors, and MPI_Comm_create_group
// only itself, with the same tag. So the ranks make a communicator by those, and greet each other
// on it. No rank goes on before it has heard of all. If that takes LATECOMER_STARTUP_TIMEOUT, the
// job ends.

#include "mpi/real_mpi.hpp"

namespace lc::mpi {

// Both are collective, and return MPI's code.
int call_roll_of_world();
// For ranks that have not agreed on their settings. The job ends unless they chose the same sums.
// MPI does not tell whose a group is. So a communicator that is made `from_groups` counts as a
// session's if any member has one open.
int call_roll(MPI_Comm comm, bool from_groups = false);

}  // namespace lc::mpi
