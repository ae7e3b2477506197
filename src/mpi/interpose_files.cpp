// MPI-IO. It always goes to MPI, and is seen for the sake of loss_alarm.hpp and MPI_Waitall.

#include "mpi/forwarding.hpp"
#include "mpi/group_calls.hpp"
#include "mpi/process.hpp"

namespace {

using lc::mpi::LossAlarm;
using Files = lc::mpi::Memberships<MPI_File>;

template <typename Call>
auto marked(Call call) {
  return [call] {
    const LossAlarm::InFileCall mark;
    return call();
  };
}

int note_request(int code, const MPI_Request* request) {
  if (code == MPI_SUCCESS && *request != MPI_REQUEST_NULL)
    lc::mpi::Process::instance().requests().add_polled_request(*request);
  return code;
}

}  // namespace

// A program may make requests of the kind that ROMIO does. That uses the PMPIX_ names.
#ifdef MPICH
extern "C" [[gnu::visibility("default")]] int MPIX_Grequest_start(
    MPI_Grequest_query_function* query, MPI_Grequest_free_function* release,
    MPI_Grequest_cancel_function* cancel, MPIX_Grequest_poll_function* poll,
    MPIX_Grequest_wait_function* wait, void* state, MPI_Request* request) {
  const int code = PMPIX_Grequest_start(query, release, cancel, poll, wait, state, request);
  return poll && wait ? note_request(code, request) : code;
}

extern "C" [[gnu::visibility("default")]] int MPIX_Grequest_class_allocate(MPIX_Grequest_class kind,
                                                                           void* state,
                                                                           MPI_Request* request) {
  return note_request(PMPIX_Grequest_class_allocate(kind, state, request), request);
}
#endif

LC_WRAP(File_open, 5) {
  return Files::instance().make(a0, a4, marked([&] { return LC_FORWARD(File_open, 5); }));
}

LC_WRAP(File_close, 1) {
  return Files::instance().free(a0, marked([&] { return LC_FORWARD(File_close, 1); }));
}

#define LC_SHARED(Name, count)                                                                \
  LC_WRAP(File_##Name, count) {                                                               \
    return Files::instance().use(a0, marked([&] { return LC_FORWARD(File_##Name, count); })); \
  }

// Needs no other rank, and so is not watched.
#define LC_ALONE(Name, count)                                        \
  LC_WRAP(File_##Name, count) {                                      \
    return marked([&] { return LC_FORWARD(File_##Name, count); })(); \
  }

#define LC_BEGUN(Name, count, request)                            \
  LC_WRAP(File_##Name, count) {                                   \
    lc::mpi::Backlog::flush();                                    \
    return note_request(LC_FORWARD(File_##Name, count), request); \
  }

#define LC_COUNTED_CALLS(suffix)            \
  LC_SHARED(read_all##suffix, 5)            \
  LC_SHARED(read_at_all##suffix, 6)         \
  LC_SHARED(read_ordered##suffix, 5)        \
  LC_ALONE(read_shared##suffix, 5)          \
  LC_SHARED(read_all_begin##suffix, 4)      \
  LC_SHARED(read_at_all_begin##suffix, 5)   \
  LC_SHARED(read_ordered_begin##suffix, 4)  \
  LC_SHARED(write_all##suffix, 5)           \
  LC_SHARED(write_at_all##suffix, 6)        \
  LC_SHARED(write_ordered##suffix, 5)       \
  LC_ALONE(write_shared##suffix, 5)         \
  LC_SHARED(write_all_begin##suffix, 4)     \
  LC_SHARED(write_at_all_begin##suffix, 5)  \
  LC_SHARED(write_ordered_begin##suffix, 4) \
  LC_BEGUN(iread_all##suffix, 5, a4)        \
  LC_BEGUN(iread_at_all##suffix, 6, a5)     \
  LC_BEGUN(iwrite_all##suffix, 5, a4)       \
  LC_BEGUN(iwrite_at_all##suffix, 6, a5)

LC_COUNTED_CALLS()
#if MPI_VERSION >= 4
LC_COUNTED_CALLS(_c)
#endif

LC_SHARED(set_size, 2)
LC_SHARED(preallocate, 2)
LC_SHARED(set_info, 2)
LC_SHARED(set_view, 6)
LC_SHARED(set_atomicity, 2)
LC_SHARED(sync, 1)
LC_SHARED(seek_shared, 3)
LC_SHARED(read_all_end, 3)
LC_SHARED(read_at_all_end, 3)
LC_SHARED(read_ordered_end, 3)
LC_SHARED(write_all_end, 3)
LC_SHARED(write_at_all_end, 3)
LC_SHARED(write_ordered_end, 3)
