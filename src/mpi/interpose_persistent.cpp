// Persistent reductions, and the calls that start persistent requests.

#include "mpi/backlog.hpp"
#include "mpi/fortran_requests.hpp"
#include "mpi/newer_calls.hpp"
#include "mpi/persistent_sum.hpp"
#include "mpi/right_mpi.hpp"

using lc::mpi::Call;
using lc::mpi::Process;

// `root` is the parameter's declaration and its name, each with a comma, or is twice nothing.
#define LC_PERSISTENT_REDUCTION(Name, call, Counts, root_parameter, root)                     \
  LC_INTERPOSE_EXTENSION(Name, const void* in, void* out, Counts counts, MPI_Datatype type,   \
                         MPI_Op op, LC_LIST root_parameter MPI_Comm comm, MPI_Info hints,     \
                         MPI_Request* request) {                                              \
    lc::mpi::Backlog::flush();                                                                \
    const lc::mpi::MaybeStatus code = lc::mpi::make_persistent_sum(                           \
        {Call::call, in, out, lc::mpi::counts_of(counts), {type, op}, comm, LC_LIST root},    \
        request);                                                                             \
    if (code) return lc::mpi::hand_out(*code, #Name, request, counts);                        \
    return LC_REAL_NEWER(Name)(in, out, counts, type, op, LC_LIST root comm, hints, request); \
  }

#define LC_PERSISTENT_REDUCTIONS(suffix, Count)                                              \
  LC_PERSISTENT_REDUCTION(Allreduce_init##suffix, kAllreduce, Count, (), ())                 \
  LC_PERSISTENT_REDUCTION(Reduce_init##suffix, kReduce, Count, (int root, ), (root, ))       \
  LC_PERSISTENT_REDUCTION(Reduce_scatter_init##suffix, kReduceScatter, const Count*, (), ()) \
  LC_PERSISTENT_REDUCTION(Reduce_scatter_block_init##suffix, kReduceScatterBlock, Count, (), ())

LC_PERSISTENT_REDUCTIONS(, int)
#if MPI_VERSION >= 4
LC_PERSISTENT_REDUCTIONS(_c, MPI_Count)
#endif

namespace {

template <typename Start>
int start_in_mpi(int count, const MPI_Request* handles, Start start) {
  lc::mpi::Requests& requests = Process::instance().requests();
  // MPICH looks for room by itself.
  if (lc::mpi::kOurKind != lc::MpiKind::kMpich && requests.has_buffered_sends())
    lc::mpi::Session::free_buffer_room();
  return LC_METERED(kPointToPoint, requests.bytes_sent_by({handles, static_cast<size_t>(count)}),
                    start());
}

}  // namespace

LC_INTERPOSE(Start, MPI_Request* request) {
  const auto ours = request ? Process::instance().requests().find_persistent(*request) : nullptr;
  if (!ours) return start_in_mpi(1, request, [&] { return LC_REAL(Start)(request); });
  if (ours->started == MPI_REQUEST_NULL) return ours->start(&ours->started);
  return lc::mpi::raise_for_request(ours->comm,
                                    "a persistent sum was started again before its wait");
}

LC_INTERPOSE(Startall, int count, MPI_Request requests[]) {
  if (count <= 0 || !requests || !Process::instance().requests().has_persistent())
    return start_in_mpi(count, requests, [&] { return LC_REAL(Startall)(count, requests); });
  int code = MPI_SUCCESS;
  for (int i = 0; i < count && code == MPI_SUCCESS; ++i) code = PMPI_Start(&requests[i]);
  return code;
}
