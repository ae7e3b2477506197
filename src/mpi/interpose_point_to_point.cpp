// Blocking sends and receives, and probes. They always go to MPI, and are seen only for the sake of
// loss_alarm.hpp, wait_clock.hpp, meter.hpp and backlog.hpp.

#include "mpi/blocking_call.hpp"
#include "mpi/call_bytes.hpp"
#include "runtime/idle_hook.hpp"

namespace {

using lc::mpi::block_in_mpi;
using lc::mpi::bytes_sent;
using lc::mpi::look_twice;
using lc::mpi::LossAlarm;
using lc::mpi::Meter;
using lc::mpi::Route;

// Withdraws what an error has left open, as far as MPI can.
void abandon(MPI_Request& request) {
  if (request == MPI_REQUEST_NULL) return;
  PMPI_Cancel(&request);
  PMPI_Request_free(&request);
}

// A test in MPICH gives a request's own error, such as a truncation, to the world's handler, where
// the blocking call would give it to that of `comm`. We can pass it on only if the world returns
// it.
bool test_misdirects_errors([[maybe_unused]] MPI_Comm comm) {
#ifdef OPEN_MPI
  return false;
#else
  return comm != MPI_COMM_WORLD;
#endif
}

bool may_poll(const LossAlarm& alarm, MPI_Comm comm) {
  return !test_misdirects_errors(comm) || alarm.world_returns_errors() ||
         !alarm.program_handles_errors();
}

// Under ULFM, such a receive has another error in its nonblocking form.
bool must_block(int from) { return from == MPI_ANY_SOURCE && lc::mpi::Ulfm::is_on(); }

// `code` is that of the call which has begun the request.
int finish(LossAlarm& alarm, int code, MPI_Request& request, MPI_Comm comm, MPI_Status* status) {
  const auto test = [&](int* done) {
    const int tested = LC_REAL(Test)(&request, done, status);
    if (tested != MPI_SUCCESS && test_misdirects_errors(comm))
      PMPI_Comm_call_errhandler(comm, tested);
    return tested;
  };
  if (code == MPI_SUCCESS) code = alarm.poll(comm, test);
  abandon(request);
  return code;
}

// `begin(request)` is the nonblocking form of `blocking()`.
template <typename Blocking, typename Begin>
int transfer(MPI_Comm comm, MPI_Status* status, Blocking blocking, Begin begin) {
  const Meter::Scope scope(Route::kPointToPoint);
  return block_in_mpi(blocking, [&](LossAlarm& alarm) {
    if (!may_poll(alarm, comm)) return lc::mpi::watch_over(blocking);
    MPI_Request request = MPI_REQUEST_NULL;
    return finish(alarm, begin(&request), request, comm, status);
  });
}

template <typename Blocking, typename BeginReceive, typename BeginSend>
int exchange(int from, MPI_Comm comm, MPI_Status* status, Blocking blocking,
             BeginReceive begin_receive, BeginSend begin_send) {
  return block_in_mpi(blocking, [&](LossAlarm& alarm) {
    if (must_block(from) || !may_poll(alarm, comm)) return lc::mpi::watch_over(blocking);
    MPI_Request receive = MPI_REQUEST_NULL;
    MPI_Request send = MPI_REQUEST_NULL;
    int code = begin_receive(&receive);
    if (code == MPI_SUCCESS) code = finish(alarm, begin_send(&send), send, comm, MPI_STATUS_IGNORE);
    return finish(alarm, code, receive, comm, status);
  });
}

}  // namespace

#define LC_SEND(Name, Iname, Count)                                                        \
  LC_INTERPOSE(Name, const void* data, Count count, MPI_Datatype type, int to, int tag,    \
               MPI_Comm comm) {                                                            \
    if (to == MPI_PROC_NULL) return LC_REAL(Name)(data, count, type, to, tag, comm);       \
    return LC_METERED(kPointToPoint, bytes_sent(count, type, to),                          \
                      transfer(                                                            \
                          comm, MPI_STATUS_IGNORE,                                         \
                          [&] { return LC_REAL(Name)(data, count, type, to, tag, comm); }, \
                          [&](MPI_Request* begun) {                                        \
                            return PMPI_##Iname(data, count, type, to, tag, comm, begun);  \
                          }));                                                             \
  }

#define LC_TRANSFERS(suffix, Count)                                                               \
  LC_SEND(Send##suffix, Isend##suffix, Count)                                                     \
  LC_SEND(Ssend##suffix, Issend##suffix, Count)                                                   \
  LC_SEND(Rsend##suffix, Irsend##suffix, Count)                                                   \
  LC_INTERPOSE(Recv##suffix, void* data, Count count, MPI_Datatype type, int from, int tag,       \
               MPI_Comm comm, MPI_Status* status) {                                               \
    if (from == MPI_PROC_NULL)                                                                    \
      return LC_REAL(Recv##suffix)(data, count, type, from, tag, comm, status);                   \
    if (must_block(from)) {                                                                       \
      const int code = PMPI_Probe(from, tag, comm, MPI_STATUS_IGNORE);                            \
      if (code != MPI_SUCCESS) return code;                                                       \
      return LC_BLOCKING(LC_REAL(Recv##suffix)(data, count, type, from, tag, comm, status));      \
    }                                                                                             \
    return transfer(                                                                              \
        comm, status,                                                                             \
        [&] { return LC_REAL(Recv##suffix)(data, count, type, from, tag, comm, status); },        \
        [&](MPI_Request* begun) {                                                                 \
          return PMPI_Irecv##suffix(data, count, type, from, tag, comm, begun);                   \
        });                                                                                       \
  }                                                                                               \
  LC_INTERPOSE(Mrecv##suffix, void* data, Count count, MPI_Datatype type, MPI_Message* message,   \
               MPI_Status* status) {                                                              \
    if (!message || *message == MPI_MESSAGE_NO_PROC)                                              \
      return LC_REAL(Mrecv##suffix)(data, count, type, message, status);                          \
    return transfer(                                                                              \
        MPI_COMM_WORLD, status,                                                                   \
        [&] { return LC_REAL(Mrecv##suffix)(data, count, type, message, status); },               \
        [&](MPI_Request* begun) {                                                                 \
          return PMPI_Imrecv##suffix(data, count, type, message, begun);                          \
        });                                                                                       \
  }                                                                                               \
  LC_INTERPOSE(Sendrecv##suffix, const void* in, Count in_count, MPI_Datatype in_type, int to,    \
               int in_tag, void* out, Count out_count, MPI_Datatype out_type, int from,           \
               int out_tag, MPI_Comm comm, MPI_Status* status) {                                  \
    if (from == MPI_PROC_NULL && lc::mpi::must_poll()) {                                          \
      const int code = PMPI_Send##suffix(in, in_count, in_type, to, in_tag, comm);                \
      return code != MPI_SUCCESS                                                                  \
                 ? code                                                                           \
                 : PMPI_Recv##suffix(out, out_count, out_type, from, out_tag, comm, status);      \
    }                                                                                             \
    return LC_METERED(                                                                            \
        kPointToPoint, bytes_sent(in_count, in_type, to),                                         \
        exchange(                                                                                 \
            from, comm, status,                                                                   \
            [&] {                                                                                 \
              return LC_REAL(Sendrecv##suffix)(in, in_count, in_type, to, in_tag, out, out_count, \
                                               out_type, from, out_tag, comm, status);            \
            },                                                                                    \
            [&](MPI_Request* begun) {                                                             \
              return PMPI_Irecv##suffix(out, out_count, out_type, from, out_tag, comm, begun);    \
            },                                                                                    \
            [&](MPI_Request* begun) {                                                             \
              return PMPI_Isend##suffix(in, in_count, in_type, to, in_tag, comm, begun);          \
            }));                                                                                  \
  }                                                                                               \
  LC_INTERPOSE(Sendrecv_replace##suffix, void* data, Count count, MPI_Datatype type, int to,      \
               int in_tag, int from, int out_tag, MPI_Comm comm, MPI_Status* status) {            \
    return LC_METERED(kPointToPoint, bytes_sent(count, type, to),                                 \
                      LC_BLOCKING(LC_REAL(Sendrecv_replace##suffix)(                              \
                          data, count, type, to, in_tag, from, out_tag, comm, status)));          \
  }

// MPI_PROC_NULL is left to the blocking calls: MPICH 4.0 gives a receive's request the wrong
// status, and Open MPI lets a send's succeed on a revoked communicator.
LC_TRANSFERS(, int)
#if MPI_VERSION >= 4
LC_TRANSFERS(_c, MPI_Count)
#endif

LC_INTERPOSE(Iprobe, int from, int tag, MPI_Comm comm, int* found, MPI_Status* status) {
  const auto look = [&] { return LC_REAL(Iprobe)(from, tag, comm, found, status); };
  // A program that calls the library itself would never see an error in the library's probe.
  if (tag == lc::runtime::IdleHook::kRareTag) {
    lc::mpi::Backlog::advance();
    return look();
  }
  const Meter::Scope scope(Route::kPointToPoint);
  const int code = look_twice(found, look);
  return code != MPI_SUCCESS || *found != 0 ? code : LossAlarm::instance().raise_if_untold(comm);
}

LC_INTERPOSE(Improbe, int from, int tag, MPI_Comm comm, int* found, MPI_Message* message,
             MPI_Status* status) {
  const Meter::Scope scope(Route::kPointToPoint);
  const int code =
      look_twice(found, [&] { return LC_REAL(Improbe)(from, tag, comm, found, message, status); });
  return code != MPI_SUCCESS || *found != 0 ? code : LossAlarm::instance().raise_if_untold(comm);
}

LC_INTERPOSE(Probe, int from, int tag, MPI_Comm comm, MPI_Status* status) {
  const auto test = [&](int* found) { return LC_REAL(Iprobe)(from, tag, comm, found, status); };
  const Meter::Scope scope(Route::kPointToPoint);
  return block_in_mpi([&] { return LC_REAL(Probe)(from, tag, comm, status); },
                      [&](LossAlarm& alarm) { return alarm.poll(comm, test); });
}

LC_INTERPOSE(Mprobe, int from, int tag, MPI_Comm comm, MPI_Message* message, MPI_Status* status) {
  const auto test = [&](int* found) {
    return LC_REAL(Improbe)(from, tag, comm, found, message, status);
  };
  const Meter::Scope scope(Route::kPointToPoint);
  return block_in_mpi([&] { return LC_REAL(Mprobe)(from, tag, comm, message, status); },
                      [&](LossAlarm& alarm) { return alarm.poll(comm, test); });
}
