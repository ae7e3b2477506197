#pragma once

// In a reduce to a group of several ranks on an intercommunicator, those that pass MPI_PROC_NULL
// are *bystanders*. Their other arguments may be anything, so they cannot tell whether the reduce
// is a carried sum, and whether a barrier closes it. So one closes every such reduce.

#include <memory>

#include "mpi/float_sum.hpp"

namespace lc::mpi {

class CarriedSum;

// For a call that is not carried: whether the shim must make it, by one of the next two.
bool must_be_closed(const ReductionCall& call);
// Returns MPI's code. `request` is null for a blocking call.
int reduce_and_close(const ReductionCall& call, MPI_Request* request);
// Likewise for a persistent one, which is then `made`.
int init_reduce_and_close(const ReductionCall& call, std::shared_ptr<CarriedSum>& made);

}  // namespace lc::mpi
