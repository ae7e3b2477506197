#pragma once

#include <optional>
#include <string>

#include "latecomer/latecomer.h"
#include "mpi/digit_slots.hpp"
#include "mpi/staging.hpp"

namespace lc::mpi {

// What a call works on, as far as it has one datatype and an operation.
struct TypeAndOp {
  MPI_Datatype datatype = MPI_DATATYPE_NULL;
  MPI_Op op = MPI_OP_NULL;

  // Such as "MPI_PROD of MPI_INT". Empty if there is neither.
  std::string describe() const;
};

struct Reduction {
  lc_type type;
  lc_op op;
  uint32_t lanes;  // Elements of `type` in one of MPI's: a complex sum is two real ones.
  std::optional<PairLayout> pair;  // If the elements cannot be reduced where they are.

  bool adds_floats() const { return op == LC_SUM && (type == LC_FLOAT64 || type == LC_FLOAT32); }
};

// MPI requires the same datatype and operation on every rank, so all get the same answers.
std::optional<lc_op> operation_of(MPI_Op op);
std::optional<Reduction> reduction_of(MPI_Datatype datatype, lc_op op);
// Of a floating type that the library lacks, or of each half of such a complex one.
std::optional<FloatFormat> other_format_of(MPI_Datatype datatype);
// Throws for a type of quadruple precision that MPI takes for long double. Programs pass both
// formats under that name, and the bytes do not tell which.
void require_one_format(MPI_Datatype datatype);

}  // namespace lc::mpi
