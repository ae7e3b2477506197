#pragma once

// The library notices losses only within a job of its own. So ranks that share no MPI_COMM_WORLD
// make another such job, a *lookout*, which serves no call and only sounds the alarm
// (loss_alarm.hpp). Parents have one with the ranks that they spawn, and a program of sessions has
// one of all its ranks.

#include <memory>
#include <span>
#include <vector>

#include "mpi/lookout.hpp"
#include "mpi/real_mpi.hpp"

namespace lc::mpi {

// Both are collective. Nobody is watched if the library cannot start, or a rank has too many.
void look_out_across(MPI_Comm spawned);
// Only the first that has all `job_size` ranks counts, and only if they have no world.
void look_out_in_session(MPI_Comm comm, int job_size);

// Each lookout gives its ranks negative numbers, which no other has. These are those of some
// `ranks` of `comm`, which must not be none.
std::vector<int> numbers_in_lookouts(MPI_Comm comm, std::span<const int> ranks);
bool lookouts_have_lost(int number);

// They need MPI no more, and watch on until they are destroyed.
using EndingLookouts = std::vector<std::unique_ptr<Lookout>>;

// For a rank that leaves MPI, or no longer depends on the other jobs in `comm`.
EndingLookouts end_lookouts();
void end_lookouts_with(MPI_Comm comm);

}  // namespace lc::mpi
