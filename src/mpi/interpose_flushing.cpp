// The calls that are collective or may block, and that the shim has no other reason to see. They
// always go to MPI, once they have flushed the backlog, and are watched as loss_alarm.hpp says.

#include "mpi/forwarding.hpp"
#include "mpi/group_calls.hpp"
#include "mpi/newer_calls.hpp"
#include "mpi/roll_call.hpp"

// Every parameter is an integer or a pointer, and so is passed as one word.
#define LC_WORDS_1 uintptr_t a0
#define LC_WORDS_2 LC_WORDS_1, uintptr_t a1
#define LC_WORDS_3 LC_WORDS_2, uintptr_t a2
#define LC_WORDS_4 LC_WORDS_3, uintptr_t a3
#define LC_WORDS_5 LC_WORDS_4, uintptr_t a4
#define LC_WORDS_6 LC_WORDS_5, uintptr_t a5
#define LC_WORDS_7 LC_WORDS_6, uintptr_t a6
#define LC_WORDS_8 LC_WORDS_7, uintptr_t a7
#define LC_WORDS_9 LC_WORDS_8, uintptr_t a8
#define LC_WORDS_10 LC_WORDS_9, uintptr_t a9
#define LC_WORDS_11 LC_WORDS_10, uintptr_t a10

#define LC_FLUSHING_AS(INTERPOSE, Name, count)                                             \
  INTERPOSE(Name, LC_WORDS_##count) {                                                      \
    return lc::mpi::watch_over([&] { return LC_REAL_NEWER(Name)(LC_ARGUMENTS_##count); }); \
  }
#define LC_FLUSHING(Name, count) LC_FLUSHING_AS(LC_INTERPOSE_NEWER, Name, count)
#define LC_EXTENSION(Name, count) LC_FLUSHING_AS(LC_INTERPOSE_EXTENSION, Name, count)

#define LC_COUNTED_CALLS(suffix)                     \
  LC_EXTENSION(Bcast_init##suffix, 7)                \
  LC_EXTENSION(Gather_init##suffix, 10)              \
  LC_EXTENSION(Gatherv_init##suffix, 11)             \
  LC_EXTENSION(Scatter_init##suffix, 10)             \
  LC_EXTENSION(Scatterv_init##suffix, 11)            \
  LC_EXTENSION(Allgather_init##suffix, 9)            \
  LC_EXTENSION(Allgatherv_init##suffix, 10)          \
  LC_EXTENSION(Alltoall_init##suffix, 9)             \
  LC_EXTENSION(Alltoallv_init##suffix, 11)           \
  LC_EXTENSION(Alltoallw_init##suffix, 11)           \
  LC_EXTENSION(Scan_init##suffix, 8)                 \
  LC_EXTENSION(Exscan_init##suffix, 8)               \
  LC_EXTENSION(Neighbor_allgather_init##suffix, 9)   \
  LC_EXTENSION(Neighbor_allgatherv_init##suffix, 10) \
  LC_EXTENSION(Neighbor_alltoall_init##suffix, 9)    \
  LC_EXTENSION(Neighbor_alltoallv_init##suffix, 11)  \
  LC_EXTENSION(Neighbor_alltoallw_init##suffix, 11)

#define LC_STREAM_CALLS(suffix)        \
  LC_EXTENSION(Stream_send##suffix, 8) \
  LC_EXTENSION(Stream_recv##suffix, 9) \
  LC_EXTENSION(Allreduce_enqueue##suffix, 6)

LC_EXTENSION(Barrier_init, 3)
LC_COUNTED_CALLS()
LC_FLUSHING(Comm_set_info, 2)
LC_EXTENSION(Comm_agree, 2)
#ifdef OPEN_MPI
LC_EXTENSION(Comm_iagree, 3)
#else
LC_EXTENSION(Threadcomm_init, 3)
LC_EXTENSION(Threadcomm_start, 1)
LC_EXTENSION(Threadcomm_finish, 1)
LC_EXTENSION(Threadcomm_free, 1)
LC_STREAM_CALLS()
LC_STREAM_CALLS(_c)
#endif
#if MPI_VERSION >= 4
LC_COUNTED_CALLS(_c)
LC_FLUSHING(Comm_flush_buffer, 1)
LC_FLUSHING(Session_flush_buffer, 1)
LC_FLUSHING(Comm_detach_buffer, 3)
LC_FLUSHING(Comm_detach_buffer_c, 3)
LC_FLUSHING(Session_detach_buffer, 3)
LC_FLUSHING(Session_detach_buffer_c, 3)
LC_FLUSHING(Buffer_flush, 1)  // It has none, and a spare one does no harm.
#endif

// It waits for one rank of another job, which may take its time.
LC_WRAP(Comm_join, 2) {
  const lc::mpi::Backlog::Blocked blocked;
  const int code = LC_FORWARD(Comm_join, 2);
  return code == MPI_SUCCESS ? lc::mpi::call_roll(*a1) : code;
}
