// One-sided calls, and the others that may wait for a rank and cannot be polled. They always go to
// MPI, and are seen only for the sake of loss_alarm.hpp.

#include "mpi/forwarding.hpp"
#include "mpi/loss_alarm.hpp"

using lc::mpi::LossAlarm;

#define LC_WATCHED(Name, count)                                                       \
  LC_WRAP(Name, count) {                                                              \
    return LossAlarm::instance().watch_over([&] { return LC_FORWARD(Name, count); }); \
  }

#define LC_COUNTED_CALLS(suffix)             \
  LC_WATCHED(Win_create##suffix, 6)          \
  LC_WATCHED(Win_allocate##suffix, 6)        \
  LC_WATCHED(Win_allocate_shared##suffix, 6) \
  LC_WATCHED(Put##suffix, 8)                 \
  LC_WATCHED(Get##suffix, 8)                 \
  LC_WATCHED(Accumulate##suffix, 9)          \
  LC_WATCHED(Get_accumulate##suffix, 12)     \
  LC_WATCHED(Buffer_detach##suffix, 2)

LC_COUNTED_CALLS()
#if MPI_VERSION >= 4
LC_COUNTED_CALLS(_c)
#endif

LC_WATCHED(Win_create_dynamic, 3)
LC_WATCHED(Win_free, 1)
LC_WATCHED(Win_set_info, 2)
LC_WATCHED(Win_fence, 2)
LC_WATCHED(Win_start, 3)
LC_WATCHED(Win_complete, 1)
LC_WATCHED(Win_wait, 1)
LC_WATCHED(Win_lock, 4)
LC_WATCHED(Win_unlock, 2)
LC_WATCHED(Win_lock_all, 2)
LC_WATCHED(Win_unlock_all, 1)
LC_WATCHED(Win_flush, 2)
LC_WATCHED(Win_flush_all, 1)
LC_WATCHED(Win_flush_local, 2)
LC_WATCHED(Win_flush_local_all, 1)
LC_WATCHED(Fetch_and_op, 7)
LC_WATCHED(Compare_and_swap, 7)
#if MPI_VERSION >= 4
LC_WATCHED(Comm_create_from_group, 5)
LC_WATCHED(Intercomm_create_from_groups, 8)
#endif

LC_INTERPOSE(Win_test, MPI_Win window, int* done) {
  const int code = LC_REAL(Win_test)(window, done);
  return code != MPI_SUCCESS || *done != 0 ? code
                                           : LossAlarm::instance().raise_if_untold(MPI_COMM_WORLD);
}
