// The collectives that Latecomer lacks. They always go to MPI, and are seen only to be counted for
// the summary. Each is named by a datatype that means something on every rank.

#include "mpi/blocking_call.hpp"
#include "mpi/call_bytes.hpp"
#include "mpi/intercepted_call.hpp"

namespace {

using lc::mpi::blocks_of_all;
using lc::mpi::blocks_of_neighbours;
using lc::mpi::bytes_of;
using lc::mpi::Call;

void count_passed_on(Call call, MPI_Comm comm, MPI_Request* request,
                     lc::mpi::TypeAndOp type_and_op) {
  if (lc::mpi::Process::instance().call_counts())
    lc::mpi::InterceptedCall(call, comm, request, type_and_op)
        .require(false, lc::mpi::Disposition::kOtherCollective);
}

}  // namespace

// The blocking and nonblocking forms. The last parameter, the communicator, is implied.
#define LC_PASSED_ON(Name, Iname, call, bytes, type_and_op, arguments, ...) \
  LC_INTERPOSE(Name, __VA_ARGS__, MPI_Comm comm) {                          \
    const auto pass_on = [&] {                                              \
      count_passed_on(Call::call, comm, nullptr, {LC_LIST type_and_op});    \
      lc::mpi::Backlog::wait_for(comm);                                     \
      return LC_BLOCKING(LC_REAL(Name)(LC_LIST arguments, comm));           \
    };                                                                      \
    return LC_METERED_COLLECTIVE(bytes, pass_on());                         \
  }                                                                         \
  LC_INTERPOSE(Iname, __VA_ARGS__, MPI_Comm comm, MPI_Request* request) {   \
    const auto pass_on = [&] {                                              \
      count_passed_on(Call::call, comm, request, {LC_LIST type_and_op});    \
      lc::mpi::Backlog::flush_for(comm);                                    \
      return LC_REAL(Iname)(LC_LIST arguments, comm, request);              \
    };                                                                      \
    return LC_METERED_COLLECTIVE(bytes, pass_on());                         \
  }

// A buffer of equal blocks, or of unequal ones, as arguments and as parameters.
#define LC_EVEN(buffer) buffer, buffer##_count, buffer##_type
#define LC_UNEVEN(buffer) buffer, buffer##_counts, buffer##_offsets, buffer##_type
#define LC_EVEN_AS(buffer, Count) buffer, Count buffer##_count, MPI_Datatype buffer##_type
#define LC_UNEVEN_AS(buffer, Count, Offset) \
  buffer, const Count buffer##_counts[], const Offset buffer##_offsets[], MPI_Datatype buffer##_type

#define LC_OTHER_COLLECTIVES(suffix, Count, Offset)                                             \
  LC_PASSED_ON(Gather##suffix, Igather##suffix, kGather,                                        \
               in == MPI_IN_PLACE ? 0 : bytes_of(in_count, in_type),                            \
               (in == MPI_IN_PLACE ? out_type : in_type), (LC_EVEN(in), LC_EVEN(out), root),    \
               const void* LC_EVEN_AS(in, Count), void* LC_EVEN_AS(out, Count), int root)       \
  LC_PASSED_ON(Gatherv##suffix, Igatherv##suffix, kGather,                                      \
               in == MPI_IN_PLACE ? 0 : bytes_of(in_count, in_type),                            \
               (in == MPI_IN_PLACE ? out_type : in_type), (LC_EVEN(in), LC_UNEVEN(out), root),  \
               const void* LC_EVEN_AS(in, Count), void* LC_UNEVEN_AS(out, Count, Offset),       \
               int root)                                                                        \
  LC_PASSED_ON(Scatter##suffix, Iscatter##suffix, kScatter,                                     \
               out == MPI_IN_PLACE ? 0 : bytes_of(out_count, out_type),                         \
               (out == MPI_IN_PLACE ? in_type : out_type), (LC_EVEN(in), LC_EVEN(out), root),   \
               const void* LC_EVEN_AS(in, Count), void* LC_EVEN_AS(out, Count), int root)       \
  LC_PASSED_ON(Scatterv##suffix, Iscatterv##suffix, kScatter,                                   \
               out == MPI_IN_PLACE ? 0 : bytes_of(out_count, out_type),                         \
               (out == MPI_IN_PLACE ? in_type : out_type), (LC_UNEVEN(in), LC_EVEN(out), root), \
               const void* LC_UNEVEN_AS(in, Count, Offset), void* LC_EVEN_AS(out, Count),       \
               int root)                                                                        \
  LC_PASSED_ON(Alltoall##suffix, Ialltoall##suffix, kAlltoall,                                  \
               bytes_of(blocks_of_all(comm), out_count, out_type), (out_type),                  \
               (LC_EVEN(in), LC_EVEN(out)), const void* LC_EVEN_AS(in, Count),                  \
               void* LC_EVEN_AS(out, Count))                                                    \
  LC_PASSED_ON(Alltoallv##suffix, Ialltoallv##suffix, kAlltoall,                                \
               bytes_of(blocks_of_all(comm), out_counts, out_type), (out_type),                 \
               (LC_UNEVEN(in), LC_UNEVEN(out)), const void* LC_UNEVEN_AS(in, Count, Offset),    \
               void* LC_UNEVEN_AS(out, Count, Offset))                                          \
  LC_PASSED_ON(Alltoallw##suffix, Ialltoallw##suffix, kAlltoall,                                \
               bytes_of(blocks_of_all(comm), out_counts, out_type), (),                         \
               (LC_UNEVEN(in), LC_UNEVEN(out)), const void* in, const Count in_counts[],        \
               const Offset in_offsets[], const MPI_Datatype in_type[], void* out,              \
               const Count out_counts[], const Offset out_offsets[],                            \
               const MPI_Datatype out_type[])                                                   \
  LC_PASSED_ON(Neighbor_allgather##suffix, Ineighbor_allgather##suffix, kNeighborAllgather,     \
               bytes_of(blocks_of_neighbours(comm), out_count, out_type), (in_type),            \
               (LC_EVEN(in), LC_EVEN(out)), const void* LC_EVEN_AS(in, Count),                  \
               void* LC_EVEN_AS(out, Count))                                                    \
  LC_PASSED_ON(Neighbor_allgatherv##suffix, Ineighbor_allgatherv##suffix, kNeighborAllgather,   \
               bytes_of(blocks_of_neighbours(comm), out_counts, out_type), (in_type),           \
               (LC_EVEN(in), LC_UNEVEN(out)), const void* LC_EVEN_AS(in, Count),                \
               void* LC_UNEVEN_AS(out, Count, Offset))                                          \
  LC_PASSED_ON(Scan##suffix, Iscan##suffix, kScan, bytes_of(count, type), (type, op),           \
               (in, out, count, type, op), const void* in, void* out, Count count,              \
               MPI_Datatype type, MPI_Op op)                                                    \
  LC_PASSED_ON(Exscan##suffix, Iexscan##suffix, kScan, bytes_of(count, type), (type, op),       \
               (in, out, count, type, op), const void* in, void* out, Count count,              \
               MPI_Datatype type, MPI_Op op)

LC_OTHER_COLLECTIVES(, int, int)
#if MPI_VERSION >= 4
LC_OTHER_COLLECTIVES(_c, MPI_Count, MPI_Aint)
#endif
