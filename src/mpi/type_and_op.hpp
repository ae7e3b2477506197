#pragma once

#include <string>

#include "mpi/real_mpi.hpp"

namespace lc::mpi {

// What a call works on, as far as it has one datatype and an operation.
struct TypeAndOp {
  MPI_Datatype datatype = MPI_DATATYPE_NULL;
  MPI_Op op = MPI_OP_NULL;

  // Such as "MPI_PROD of MPI_INT". Empty if there is neither.
  std::string describe() const;
};

}  // namespace lc::mpi
