// One-sided calls, and the others that may wait for a rank and cannot be polled. They always go to
// MPI, and are seen only for the sake of loss_alarm.hpp and meter.hpp.

#include "mpi/blocking_call.hpp"
#include "mpi/call_bytes.hpp"
#include "mpi/forwarding.hpp"
#include "mpi/group_calls.hpp"
#include "mpi/lookouts.hpp"
#include "mpi/newer_calls.hpp"
#include "mpi/roll_call.hpp"

using lc::mpi::bytes_sent;
using lc::mpi::LossAlarm;
using Windows = lc::mpi::Memberships<MPI_Win>;

namespace {

// A loop over calls that each return may still wait for a lost rank, as for a lock in the window.
template <typename Call>
int on_window(MPI_Win window, Call call) {
  const int code = Windows::instance().use(window, call);
  const LossAlarm& alarm = LossAlarm::instance();
  if (code != MPI_SUCCESS || !alarm.is_overdue()) return code;
  const lc::mpi::Members members = Windows::instance().find(window);
  return members && alarm.has_lost_any(*members) ? alarm.raise(MPI_COMM_WORLD) : code;
}

}  // namespace

#define LC_WATCHED(Name, count)                                          \
  LC_WRAP(Name, count) {                                                 \
    return lc::mpi::watch_over([&] { return LC_FORWARD(Name, count); }); \
  }

#define LC_MAKES_WINDOW(Name, count, comm, made)                                          \
  LC_WRAP(Name, count) {                                                                  \
    return Windows::instance().make(comm, made, [&] { return LC_FORWARD(Name, count); }); \
  }

#define LC_MOVES(Name, count, window, bytes)                                       \
  LC_WRAP(Name, count) {                                                           \
    return LC_METERED(kOneSided, bytes,                                            \
                      on_window(window, [&] { return LC_FORWARD(Name, count); })); \
  }
#define LC_ON_WINDOW(Name, count, window) LC_MOVES(Name, count, window, 0)

// Survivors may take their time to start a replacement.
#define LC_MEETS_ANOTHER_JOB(Name, count, comm, made, spawns)               \
  LC_WRAP(Name, count) {                                                    \
    const lc::mpi::GroupCall watched(lc::mpi::members_of(comm));            \
    int code = LC_FORWARD(Name, count);                                     \
    if (code == MPI_SUCCESS) code = lc::mpi::call_roll(*(made));            \
    if (code == MPI_SUCCESS && (spawns)) lc::mpi::look_out_across(*(made)); \
    return code;                                                            \
  }

#define LC_COUNTED_CALLS(suffix)                                     \
  LC_MAKES_WINDOW(Win_create##suffix, 6, a4, a5)                     \
  LC_MAKES_WINDOW(Win_allocate##suffix, 6, a3, a5)                   \
  LC_MAKES_WINDOW(Win_allocate_shared##suffix, 6, a3, a5)            \
  LC_MOVES(Put##suffix, 8, a7, bytes_sent(a1, a2, a3))               \
  LC_MOVES(Get##suffix, 8, a7, bytes_sent(a1, a2, a3))               \
  LC_MOVES(Accumulate##suffix, 9, a8, bytes_sent(a1, a2, a3))        \
  LC_MOVES(Get_accumulate##suffix, 12, a11, bytes_sent(a4, a5, a6))  \
  LC_MOVES(Rput##suffix, 9, a7, bytes_sent(a1, a2, a3))              \
  LC_MOVES(Rget##suffix, 9, a7, bytes_sent(a1, a2, a3))              \
  LC_MOVES(Raccumulate##suffix, 10, a8, bytes_sent(a1, a2, a3))      \
  LC_MOVES(Rget_accumulate##suffix, 13, a11, bytes_sent(a4, a5, a6)) \
  LC_WATCHED(Buffer_detach##suffix, 2)

LC_COUNTED_CALLS()
#if MPI_VERSION >= 4
LC_COUNTED_CALLS(_c)
#endif

LC_MAKES_WINDOW(Win_create_dynamic, 3, a1, a2)
LC_ON_WINDOW(Win_set_info, 2, a0)
LC_ON_WINDOW(Win_fence, 2, a1)
LC_ON_WINDOW(Win_start, 3, a2)
LC_ON_WINDOW(Win_complete, 1, a0)
LC_ON_WINDOW(Win_wait, 1, a0)
LC_ON_WINDOW(Win_lock, 4, a3)
LC_ON_WINDOW(Win_unlock, 2, a1)
LC_ON_WINDOW(Win_lock_all, 2, a1)
LC_ON_WINDOW(Win_unlock_all, 1, a0)
LC_ON_WINDOW(Win_flush, 2, a1)
LC_ON_WINDOW(Win_flush_all, 1, a0)
LC_ON_WINDOW(Win_flush_local, 2, a1)
LC_ON_WINDOW(Win_flush_local_all, 1, a0)
LC_ON_WINDOW(Win_sync, 1, a0)
LC_ON_WINDOW(Fetch_and_op, 7, a6)
LC_ON_WINDOW(Compare_and_swap, 7, a6)
LC_MEETS_ANOTHER_JOB(Comm_spawn, 8, a5, a6, true)
LC_MEETS_ANOTHER_JOB(Comm_spawn_multiple, 9, a6, a7, true)
LC_MEETS_ANOTHER_JOB(Comm_accept, 5, a3, a4, false)
LC_MEETS_ANOTHER_JOB(Comm_connect, 5, a3, a4, false)

LC_WRAP(Win_free, 1) {
  return Windows::instance().free(a0, [&] { return LC_FORWARD(Win_free, 1); });
}

LC_INTERPOSE_NEWER(Parrived, MPI_Request request, int partition, int* done) {
  lc::mpi::Backlog::advance();
  const int code = LC_REAL_NEWER(Parrived)(request, partition, done);
  return code != MPI_SUCCESS || *done != 0 ? code
                                           : LossAlarm::instance().raise_if_untold(MPI_COMM_WORLD);
}

LC_INTERPOSE(Win_test, MPI_Win window, int* done) {
  const int code = lc::mpi::look_twice(done, [&] { return LC_REAL(Win_test)(window, done); });
  return code != MPI_SUCCESS || *done != 0 ? code
                                           : LossAlarm::instance().raise_if_untold(MPI_COMM_WORLD);
}
