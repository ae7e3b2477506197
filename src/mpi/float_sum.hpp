#pragma once

#include <functional>

#include "mpi/calls.hpp"
#include "mpi/reductions.hpp"

namespace lc::mpi {

// The count for each rank. Empty if the program's array is null.
using Counts = std::function<int64_t(int rank)>;

template <typename Count>
Counts counts_of(const Count* counts) {
  return counts ? Counts([counts](int rank) { return counts[rank]; }) : nullptr;
}
inline Counts counts_of(int64_t count) {
  return [count](int) { return count; };
}

// The arguments of any of the four reductions.
struct ReductionCall {
  bool has_bystanders() const;  // See bystanders.hpp.

  Call call;
  const void* in;
  void* out;
  Counts counts;
  TypeAndOp type_and_op;
  MPI_Comm comm;
  std::optional<int> root = std::nullopt;
};

// This rank's part in a floating-point sum, on any kind of communicator. It holds neither the
// program's datatype nor its array of counts. A reduce-scatter is an allreduce of which each rank
// keeps a part.
struct FloatSum {
  // Nothing for any other reduction, and for one that is invalid, is empty or has one rank.
  // Throws if the format of its numbers is in doubt.
  static std::optional<FloatSum> of(const ReductionCall& call);

  uint64_t bytes() const { return count * (format ? format->bytes : lc_type_bytes(type)); }
  // Throws unless the processor can read the buffers.
  void require_host_buffers() const;

  MPI_Comm comm = MPI_COMM_NULL;
  bool inter = false;
  int ranks = 0;  // Of the larger group, if there are two.
  std::optional<int> root;
  // Those cannot tell how many calls of MPI the rest make.
  bool has_bystanders = false;

  lc_type type = LC_FLOAT64;
  // In the place of `type`, if the library lacks it. Such a sum is always carried.
  std::optional<FloatFormat> format;
  uint64_t count = 0;        // Of real numbers in the whole vector.
  int64_t chosen_bytes = 0;  // What the choice by size looks at.
  ByteView in;               // Empty on a rank that adds nothing.
  std::span<std::byte> out;
  uint64_t out_offset = 0;  // In the bytes of the whole result.
};

}  // namespace lc::mpi
