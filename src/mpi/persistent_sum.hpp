#pragma once

// Persistent floating-point sums. Each start makes a nonblocking sum.
//
// Ranks may start persistent collectives in different orders, so such a sum cannot share an order
// with any other. It gets the first of these that can be had:
//
//   1. a communicator of the library's to itself, on which it is taken;
//   2. a persistent request of MPI's, which carries it, if it has one round;
//   3. a communicator of MPI's to itself, on which it is carried.
//
// One of a type that the library lacks keeps the first for its agreement, and goes on to the
// others.

#include "mpi/intercepted_call.hpp"

namespace lc::mpi {

// For MPI_Allreduce_init and its relatives. It may wait for the other ranks, as MPI lets those do.
MaybeStatus make_persistent_sum(const ReductionCall& call, MPI_Request* request);

}  // namespace lc::mpi
