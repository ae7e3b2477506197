// Start-up, error handlers, memory, and the calls that make and free communicators.

#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "mpi/allocations.hpp"
#include "mpi/blocking_call.hpp"
#include "mpi/lookouts.hpp"
#include "mpi/newer_calls.hpp"
#include "mpi/right_mpi.hpp"
#include "mpi/roll_call.hpp"
#include "mpi/session.hpp"
#include "mpi/unreached_wrappers.hpp"

namespace {

using lc::mpi::Allocations;
using lc::mpi::LossAlarm;
using lc::mpi::Process;
using lc::mpi::require_our_mpi;
using lc::mpi::Session;

// A nonblocking call cannot set a communicator up, so one that saw only such calls would never be
// taken. Its constructor is the one blocking call that it is sure to see.
template <typename Constructor>
int construct(MPI_Comm parent, const MPI_Comm* made, Constructor constructor,
              bool all_agree = !lc::mpi::Ulfm::is_on()) {
  return lc::mpi::block_in_mpi([&] {
    const int code = constructor();
    if (code != MPI_SUCCESS || *made == MPI_COMM_NULL) return code;
    lc::mpi::note_origin(*made, {.of_a_session = lc::mpi::origin_of(parent).of_a_session});
    Session* session = Session::current();
    if (session && all_agree) session->directory().find(*made)->set_up_if_cheap();
    return code;
  });
}

// For a communicator on which the shim may make no call yet.
template <typename Constructor>
int copy(MPI_Comm parent, const MPI_Comm* made, const MPI_Request* request,
         Constructor constructor) {
  return lc::mpi::watch_over([&] {
    const int code = constructor();
    if (code != MPI_SUCCESS) return code;
    lc::mpi::note_copy(parent, *made);
    if (request) Process::instance().requests().add_copy(*request, parent);
    return code;
  });
}

int destruct(MPI_Comm* comm, int (*destructor)(MPI_Comm*)) {
  lc::mpi::Backlog::flush();
  if (!comm || *comm == MPI_COMM_NULL) return destructor(comm);
  Session* session = Session::current();
  if (session) session->directory().find(*comm);  // Its callbacks may need what the origin says.
  // Beforehand, since another thread may be given the same handle.
  if (*comm != MPI_COMM_WORLD) lc::mpi::forget_origin(*comm);
  return session ? session->directory().free(comm, destructor) : destructor(comm);
}

// Our mpi.h may lack MPI_Session, but every MPI's handles are all of one size.
int size_of_job(const void* session) {
  MPI_Group all = MPI_GROUP_NULL;
  int size = 0;
  if (LC_REAL_NEWER(Group_from_session_pset)(*static_cast<const MPI_Comm*>(session), "mpi://WORLD",
                                             &all) != MPI_SUCCESS)
    return size;
  PMPI_Group_size(all, &size);
  PMPI_Group_free(&all);
  return size;
}

}  // namespace

LC_INTERPOSE(Init, int* argc, char*** argv) {
  require_our_mpi();
  lc::mpi::start_refusing_wrappers();
  const int code = LC_REAL(Init)(argc, argv);
  return code == MPI_SUCCESS ? Session::start() : code;
}

LC_INTERPOSE(Init_thread, int* argc, char*** argv, int required, int* provided) {
  require_our_mpi();
  lc::mpi::start_refusing_wrappers();
  const int code = LC_REAL(Init_thread)(argc, argv, required, provided);
  return code == MPI_SUCCESS ? Session::start() : code;
}

LC_INTERPOSE(Finalize, void) {
  lc::mpi::stop_refusing_wrappers();
  LossAlarm::instance().note_finalizing();
  const int code = LC_BLOCKING(LC_REAL(Finalize)());
  LossAlarm::instance().note_finalized();
  return code;
}

// It is not collective, so the library cannot start here.
LC_INTERPOSE_NEWER(Session_init, MPI_Info hints, MPI_Errhandler handler, void* session) {
  require_our_mpi();
  lc::mpi::start_refusing_wrappers();
  try {
    Process::instance().start();
  } catch (const std::exception& error) {
    std::fprintf(stderr, "latecomer: %s\n", error.what());
    if (handler == MPI_ERRORS_RETURN) return MPI_ERR_OTHER;
    std::exit(EXIT_FAILURE);
  }
  lc::mpi::Backlog::note_threads();
  const int code = LC_REAL_NEWER(Session_init)(hints, handler, session);
  if (code != MPI_SUCCESS) return code;
  lc::mpi::Ulfm::detect();
  const int job_size = size_of_job(session);
  if (job_size == 1) lc::mpi::require_job_of_one();
  Process::instance().note_mpi_session_opened(job_size);
  return code;
}

// Without a world there is nothing to add the counts over, so each process prints its own.
LC_INTERPOSE_NEWER(Session_finalize, void* session) {
  lc::mpi::stop_refusing_wrappers();
  Process& process = Process::instance();
  const bool is_last = process.note_mpi_session_closed();
  // Left afterwards: MPICH's next session can hang if the ranks come unevenly to this call.
  lc::mpi::EndingLookouts ending;
  if (is_last && !Session::current()) ending = lc::mpi::end_lookouts();
  const int code = LC_BLOCKING(LC_REAL_NEWER(Session_finalize)(session));
  if (code != MPI_SUCCESS) process.note_mpi_session_opened(process.job_size());
  if (code != MPI_SUCCESS || !is_last) return code;
  lc::mpi::CallCounts* counts = process.call_counts();
  const std::string lines = counts && !Session::current() ? counts->describe() : "";
  if (lines.empty()) return code;
  counts->clear();
  std::fprintf(stderr, "latecomer: MPI collectives under sessions, counted in process %d\n%s%s",
               ::getpid(), lines.c_str(), lc::mpi::Meter::totals().describe().c_str());
  return code;
}

LC_INTERPOSE(Comm_set_errhandler, MPI_Comm comm, MPI_Errhandler handler) {
  LossAlarm::instance().note_handler(comm, handler);
  return LC_REAL(Comm_set_errhandler)(comm, handler);
}

// A hint may ask for a kind of memory that only MPI has.
LC_INTERPOSE(Alloc_mem, MPI_Aint bytes, MPI_Info hints, void* buffer) {
  const bool taken = hints == MPI_INFO_NULL &&
                     Allocations::instance().allocate(bytes, static_cast<void**>(buffer));
  return taken ? MPI_SUCCESS : LC_REAL(Alloc_mem)(bytes, hints, buffer);
}

LC_INTERPOSE(Free_mem, void* buffer) {
  return Allocations::instance().free(buffer) ? MPI_SUCCESS : LC_REAL(Free_mem)(buffer);
}

LC_INTERPOSE(Comm_free, MPI_Comm* comm) { return destruct(comm, LC_REAL(Comm_free)); }

LC_INTERPOSE(Comm_disconnect, MPI_Comm* comm) {
  if (comm) lc::mpi::end_lookouts_with(*comm);
  return LC_BLOCKING(destruct(comm, LC_REAL(Comm_disconnect)));
}

// See ulfm.hpp. Open MPI revokes even in a job that was started without it.
LC_INTERPOSE_EXTENSION(Comm_revoke, MPI_Comm comm) {
  const int code = LC_REAL_NEWER(Comm_revoke)(comm);
  Session* session = Session::current();
  if (code == MPI_SUCCESS && session && lc::mpi::kOurKind == lc::MpiKind::kOpenMpi) {
    lc::mpi::Ulfm::note_told();
    session->directory().find(comm)->revoke();
    session->request_pool()->drop_parked();  // Others may wait for a sum that this rank has freed.
  }
  return code;
}

LC_INTERPOSE_EXTENSION(Comm_shrink, MPI_Comm comm, MPI_Comm* made) {
  const auto shrink = [&] {
    const int code = LC_REAL_NEWER(Comm_shrink)(comm, made);
    if (code == MPI_SUCCESS) lc::mpi::Ulfm::share_losses(*made);
    return code;
  };
  const int code = construct(comm, made, shrink,
                             /*all_agree=*/lc::mpi::kOurKind == lc::MpiKind::kOpenMpi);
  lc::mpi::Ulfm::note_told();
  return code;
}

LC_INTERPOSE_NEWER(Comm_create_from_group, MPI_Group group, const char* tag, MPI_Info hints,
                   MPI_Errhandler handler, MPI_Comm* made) {
  LossAlarm::instance().note_handler(MPI_COMM_NULL, handler);
  return lc::mpi::watch_over([&] {
    int code = LC_REAL_NEWER(Comm_create_from_group)(group, tag, hints, handler, made);
    if (code == MPI_SUCCESS) code = lc::mpi::call_roll(*made, /*from_groups=*/true);
    if (code == MPI_SUCCESS) lc::mpi::look_out_in_session(*made, Process::instance().job_size());
    return code;
  });
}

LC_INTERPOSE_NEWER(Intercomm_create_from_groups, MPI_Group own, int leader, MPI_Group other,
                   int other_leader, const char* tag, MPI_Info hints, MPI_Errhandler handler,
                   MPI_Comm* made) {
  LossAlarm::instance().note_handler(MPI_COMM_NULL, handler);
  return lc::mpi::watch_over([&] {
    const int code = LC_REAL_NEWER(Intercomm_create_from_groups)(own, leader, other, other_leader,
                                                                 tag, hints, handler, made);
    return code == MPI_SUCCESS ? lc::mpi::call_roll(*made, /*from_groups=*/true) : code;
  });
}

LC_INTERPOSE(Comm_idup, MPI_Comm comm, MPI_Comm* made, MPI_Request* request) {
  return copy(comm, made, request, [&] { return LC_REAL(Comm_idup)(comm, made, request); });
}

LC_INTERPOSE_NEWER(Comm_idup_with_info, MPI_Comm comm, MPI_Info hints, MPI_Comm* made,
                   MPI_Request* request) {
  return copy(comm, made, request,
              [&] { return LC_REAL_NEWER(Comm_idup_with_info)(comm, hints, made, request); });
}

#ifndef OPEN_MPI
LC_INTERPOSE_EXTENSION(Stream_comm_create, MPI_Comm comm, int stream, MPI_Comm* made) {
  return copy(comm, made, nullptr,
              [&] { return LC_REAL_NEWER(Stream_comm_create)(comm, stream, made); });
}

LC_INTERPOSE_EXTENSION(Stream_comm_create_multiplex, MPI_Comm comm, int count, int streams[],
                       MPI_Comm* made) {
  return copy(comm, made, nullptr, [&] {
    return LC_REAL_NEWER(Stream_comm_create_multiplex)(comm, count, streams, made);
  });
}
#endif

// The last parameter, for the new communicator, is implied.
#define LC_CONSTRUCTOR(Name, arguments, ...)                                              \
  LC_INTERPOSE(Name, __VA_ARGS__, MPI_Comm* made) {                                       \
    return construct(comm, made, [&] { return LC_REAL(Name)(LC_LIST arguments, made); }); \
  }

LC_CONSTRUCTOR(Comm_dup, (comm), MPI_Comm comm)
LC_CONSTRUCTOR(Comm_dup_with_info, (comm, hints), MPI_Comm comm, MPI_Info hints)
LC_CONSTRUCTOR(Comm_split, (comm, color, key), MPI_Comm comm, int color, int key)
LC_CONSTRUCTOR(Comm_split_type, (comm, type, key, hints), MPI_Comm comm, int type, int key,
               MPI_Info hints)
LC_CONSTRUCTOR(Comm_create, (comm, group), MPI_Comm comm, MPI_Group group)
LC_CONSTRUCTOR(Comm_create_group, (comm, group, tag), MPI_Comm comm, MPI_Group group, int tag)
LC_CONSTRUCTOR(Intercomm_create, (comm, leader, bridge, other_leader, tag), MPI_Comm comm,
               int leader, MPI_Comm bridge, int other_leader, int tag)
LC_CONSTRUCTOR(Intercomm_merge, (comm, high), MPI_Comm comm, int high)
LC_CONSTRUCTOR(Cart_create, (comm, dimensions, lengths, periodic, reorder), MPI_Comm comm,
               int dimensions, const int lengths[], const int periodic[], int reorder)
LC_CONSTRUCTOR(Cart_sub, (comm, kept), MPI_Comm comm, const int kept[])
LC_CONSTRUCTOR(Graph_create, (comm, nodes, ends, edges, reorder), MPI_Comm comm, int nodes,
               const int ends[], const int edges[], int reorder)
LC_CONSTRUCTOR(Dist_graph_create, (comm, count, sources, degrees, targets, weights, hints, reorder),
               MPI_Comm comm, int count, const int sources[], const int degrees[],
               const int targets[], const int weights[], MPI_Info hints, int reorder)
LC_CONSTRUCTOR(Dist_graph_create_adjacent,
               (comm, in, sources, in_weights, out, targets, out_weights, hints, reorder),
               MPI_Comm comm, int in, const int sources[], const int in_weights[], int out,
               const int targets[], const int out_weights[], MPI_Info hints, int reorder)
