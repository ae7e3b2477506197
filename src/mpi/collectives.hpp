#pragma once

// MPI's collectives in terms of the library's. Each has MPI's parameters, with counts wide enough
// for the large-count forms, and a request that is null for the blocking form.

#include <functional>

#include "mpi/intercepted_call.hpp"

namespace lc::mpi {

MaybeStatus allreduce(const void* in, void* out, int64_t count, MPI_Datatype type, MPI_Op op,
                      MPI_Comm comm, MPI_Request* request);
MaybeStatus reduce(const void* in, void* out, int64_t count, MPI_Datatype type, MPI_Op op, int root,
                   MPI_Comm comm, MPI_Request* request);
MaybeStatus reduce_scatter_block(const void* in, void* out, int64_t count, MPI_Datatype type,
                                 MPI_Op op, MPI_Comm comm, MPI_Request* request);
MaybeStatus bcast(void* data, int64_t count, MPI_Datatype type, int root, MPI_Comm comm,
                  MPI_Request* request);
MaybeStatus allgather(const void* in, int64_t in_count, MPI_Datatype in_type, void* out,
                      int64_t out_count, MPI_Datatype out_type, MPI_Comm comm,
                      MPI_Request* request);
MaybeStatus barrier(MPI_Comm comm, MPI_Request* request);

MaybeStatus reduce_scatter(const void* in, void* out, const Counts& counts, MPI_Datatype type,
                           MPI_Op op, MPI_Comm comm, MPI_Request* request);

template <typename Count>
MaybeStatus reduce_scatter(const void* in, void* out, const Count* counts, MPI_Datatype type,
                           MPI_Op op, MPI_Comm comm, MPI_Request* request) {
  return reduce_scatter(in, out, counts_of(counts), type, op, comm, request);
}

// The elements for, or from, this rank or the neighbour with this index in the topology.
using Blocks = std::function<Elements(int block)>;

// `received` is empty if one of the program's arrays is null.
MaybeStatus allgatherv(const Elements& sent, const Blocks& received, MPI_Datatype out_type,
                       MPI_Comm comm, MPI_Request* request);

template <typename Count, typename Offset>
MaybeStatus allgatherv(const void* in, int64_t in_count, MPI_Datatype in_type, void* out,
                       const Count* out_counts, const Offset* out_offsets, MPI_Datatype out_type,
                       MPI_Comm comm, MPI_Request* request) {
  const Blocks received = [&](int rank) {
    const Elements block{out, out_counts[rank], out_type};
    return block.valid() ? block.after_elements(out_offsets[rank]) : block;
  };
  return allgatherv({in, in_count, in_type}, out_counts && out_offsets ? received : nullptr,
                    out_type, comm, request);
}

MaybeStatus exchange(const Blocks& sent, const Blocks& received, TypeAndOp type_and_op,
                     MPI_Comm comm, MPI_Request* request);

inline MaybeStatus neighbor_alltoall(const void* in, int64_t in_count, MPI_Datatype in_type,
                                     void* out, int64_t out_count, MPI_Datatype out_type,
                                     MPI_Comm comm, MPI_Request* request) {
  const auto evenly = [](Elements first) {
    return [=](int i) { return first.after_elements(i * first.count); };
  };
  return exchange(evenly({in, in_count, in_type}), evenly({out, out_count, out_type}), {out_type},
                  comm, request);
}

template <typename Count, typename Offset>
MaybeStatus neighbor_alltoallv(const void* in, const Count* in_counts, const Offset* in_offsets,
                               MPI_Datatype in_type, void* out, const Count* out_counts,
                               const Offset* out_offsets, MPI_Datatype out_type, MPI_Comm comm,
                               MPI_Request* request) {
  return exchange(
      [&](int i) {
        return Elements{in, in_counts[i], in_type}.after_elements(in_offsets[i]);
      },
      [&](int i) {
        return Elements{out, out_counts[i], out_type}.after_elements(out_offsets[i]);
      },
      {out_type}, comm, request);
}

template <typename Count>
MaybeStatus neighbor_alltoallw(const void* in, const Count* in_counts, const MPI_Aint* in_offsets,
                               const MPI_Datatype* in_types, void* out, const Count* out_counts,
                               const MPI_Aint* out_offsets, const MPI_Datatype* out_types,
                               MPI_Comm comm, MPI_Request* request) {
  return exchange(
      [&](int i) {
        return Elements{in, in_counts[i], in_types[i]}.after_bytes(in_offsets[i]);
      },
      [&](int i) {
        return Elements{out, out_counts[i], out_types[i]}.after_bytes(out_offsets[i]);
      },
      {}, comm, request);
}

}  // namespace lc::mpi
