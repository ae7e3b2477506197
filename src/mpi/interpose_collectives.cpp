// MPI's names for the functions of collectives.hpp.

#include "mpi/blocking_call.hpp"
#include "mpi/call_bytes.hpp"
#include "mpi/collectives.hpp"
#include "mpi/fortran_requests.hpp"

using lc::mpi::blocks_of_all;
using lc::mpi::blocks_of_neighbours;
using lc::mpi::bytes_of;

// A collective's blocking and nonblocking forms. A null request is MPI's to refuse.
#define LC_COLLECTIVE(Name, Iname, function, bytes, arguments, ...)                    \
  LC_INTERPOSE(Name, __VA_ARGS__) {                                                    \
    const auto call = [&] {                                                            \
      lc::mpi::Backlog::wait_for(comm);                                                \
      const lc::mpi::MaybeStatus code = lc::mpi::function(LC_LIST arguments, nullptr); \
      return code ? *code : LC_BLOCKING(LC_REAL(Name)(LC_LIST arguments));             \
    };                                                                                 \
    return LC_METERED_COLLECTIVE(bytes, call());                                       \
  }                                                                                    \
  LC_INTERPOSE(Iname, __VA_ARGS__, MPI_Request* request) {                             \
    const auto call = [&] {                                                            \
      if (const auto code =                                                            \
              request ? lc::mpi::function(LC_LIST arguments, request) : std::nullopt)  \
        return lc::mpi::hand_out(*code, #Iname, request, LC_LIST arguments);           \
      lc::mpi::Backlog::flush_for(comm);                                               \
      return LC_REAL(Iname)(LC_LIST arguments, request);                               \
    };                                                                                 \
    return LC_METERED_COLLECTIVE(bytes, call());                                       \
  }

// Those with counts. MPI 4 has each a second time with wider ones, and ranks may mix the two.
#define LC_COUNTED_COLLECTIVES(suffix, Count, Offset)                                              \
  LC_COLLECTIVE(Allreduce##suffix, Iallreduce##suffix, allreduce, bytes_of(count, type),           \
                (in, out, count, type, op, comm), const void* in, void* out, Count count,          \
                MPI_Datatype type, MPI_Op op, MPI_Comm comm)                                       \
  LC_COLLECTIVE(Reduce##suffix, Ireduce##suffix, reduce, bytes_of(count, type),                    \
                (in, out, count, type, op, root, comm), const void* in, void* out, Count count,    \
                MPI_Datatype type, MPI_Op op, int root, MPI_Comm comm)                             \
  LC_COLLECTIVE(Reduce_scatter##suffix, Ireduce_scatter##suffix, reduce_scatter,                   \
                bytes_of(blocks_of_all(comm), counts, type), (in, out, counts, type, op, comm),    \
                const void* in, void* out, const Count counts[], MPI_Datatype type, MPI_Op op,     \
                MPI_Comm comm)                                                                     \
  LC_COLLECTIVE(Reduce_scatter_block##suffix, Ireduce_scatter_block##suffix, reduce_scatter_block, \
                bytes_of(blocks_of_all(comm), count, type), (in, out, count, type, op, comm),      \
                const void* in, void* out, Count count, MPI_Datatype type, MPI_Op op,              \
                MPI_Comm comm)                                                                     \
  LC_COLLECTIVE(Bcast##suffix, Ibcast##suffix, bcast, bytes_of(count, type),                       \
                (data, count, type, root, comm), void* data, Count count, MPI_Datatype type,       \
                int root, MPI_Comm comm)                                                           \
  LC_COLLECTIVE(Allgather##suffix, Iallgather##suffix, allgather,                                  \
                bytes_of(blocks_of_all(comm), out_count, out_type),                                \
                (in, in_count, in_type, out, out_count, out_type, comm), const void* in,           \
                Count in_count, MPI_Datatype in_type, void* out, Count out_count,                  \
                MPI_Datatype out_type, MPI_Comm comm)                                              \
  LC_COLLECTIVE(Allgatherv##suffix, Iallgatherv##suffix, allgatherv,                               \
                bytes_of(blocks_of_all(comm), out_counts, out_type),                               \
                (in, in_count, in_type, out, out_counts, out_offsets, out_type, comm),             \
                const void* in, Count in_count, MPI_Datatype in_type, void* out,                   \
                const Count out_counts[], const Offset out_offsets[], MPI_Datatype out_type,       \
                MPI_Comm comm)                                                                     \
  LC_COLLECTIVE(Neighbor_alltoall##suffix, Ineighbor_alltoall##suffix, neighbor_alltoall,          \
                bytes_of(blocks_of_neighbours(comm), out_count, out_type),                         \
                (in, in_count, in_type, out, out_count, out_type, comm), const void* in,           \
                Count in_count, MPI_Datatype in_type, void* out, Count out_count,                  \
                MPI_Datatype out_type, MPI_Comm comm)                                              \
  LC_COLLECTIVE(                                                                                   \
      Neighbor_alltoallv##suffix, Ineighbor_alltoallv##suffix, neighbor_alltoallv,                 \
      bytes_of(blocks_of_neighbours(comm), out_counts, out_type),                                  \
      (in, in_counts, in_offsets, in_type, out, out_counts, out_offsets, out_type, comm),          \
      const void* in, const Count in_counts[], const Offset in_offsets[], MPI_Datatype in_type,    \
      void* out, const Count out_counts[], const Offset out_offsets[], MPI_Datatype out_type,      \
      MPI_Comm comm)                                                                               \
  LC_COLLECTIVE(                                                                                   \
      Neighbor_alltoallw##suffix, Ineighbor_alltoallw##suffix, neighbor_alltoallw,                 \
      bytes_of(blocks_of_neighbours(comm), out_counts, out_types),                                 \
      (in, in_counts, in_offsets, in_types, out, out_counts, out_offsets, out_types, comm),        \
      const void* in, const Count in_counts[], const MPI_Aint in_offsets[],                        \
      const MPI_Datatype in_types[], void* out, const Count out_counts[],                          \
      const MPI_Aint out_offsets[], const MPI_Datatype out_types[], MPI_Comm comm)

LC_COLLECTIVE(Barrier, Ibarrier, barrier, 0, (comm), MPI_Comm comm)
LC_COUNTED_COLLECTIVES(, int, int)
#if MPI_VERSION >= 4
LC_COUNTED_COLLECTIVES(_c, MPI_Count, MPI_Aint)
#endif
