// The sends that do not wait for the receiver. They always go to MPI, and are seen for the sake of
// meter.hpp, and of the room that buffered ones need.

#include "mpi/call_bytes.hpp"
#include "mpi/forwarding.hpp"
#include "mpi/session.hpp"

using lc::mpi::bytes_sent;
using lc::mpi::Process;

// Each has a buffer, a count, a datatype and a rank as its first parameters.
#define LC_BEGINS_SEND(Name, count)                                                    \
  LC_WRAP(Name, count) {                                                               \
    return LC_METERED(kPointToPoint, bytes_sent(a1, a2, a3), LC_FORWARD(Name, count)); \
  }

#define LC_BUFFERED(Name, count)                                                       \
  LC_WRAP(Name, count) {                                                               \
    lc::mpi::Session::free_buffer_room();                                              \
    return LC_METERED(kPointToPoint, bytes_sent(a1, a2, a3), LC_FORWARD(Name, count)); \
  }

#define LC_PERSISTENT_SEND(Name, is_buffered)                                          \
  LC_WRAP(Name, 7) {                                                                   \
    const int code = LC_FORWARD(Name, 7);                                              \
    if (is_buffered) Process::instance().requests().note_buffered_send();              \
    if (code == MPI_SUCCESS && lc::mpi::Meter::is_on())                                \
      Process::instance().requests().add_persistent_send(*a6, bytes_sent(a1, a2, a3)); \
    return code;                                                                       \
  }

#define LC_SENDS(suffix)                        \
  LC_BEGINS_SEND(Isend##suffix, 7)              \
  LC_BEGINS_SEND(Issend##suffix, 7)             \
  LC_BEGINS_SEND(Irsend##suffix, 7)             \
  LC_BUFFERED(Bsend##suffix, 6)                 \
  LC_BUFFERED(Ibsend##suffix, 7)                \
  LC_PERSISTENT_SEND(Send_init##suffix, false)  \
  LC_PERSISTENT_SEND(Ssend_init##suffix, false) \
  LC_PERSISTENT_SEND(Rsend_init##suffix, false) \
  LC_PERSISTENT_SEND(Bsend_init##suffix, true)

LC_SENDS()
#if MPI_VERSION >= 4
LC_SENDS(_c)
LC_BEGINS_SEND(Isendrecv, 12)
LC_BEGINS_SEND(Isendrecv_c, 12)
LC_BEGINS_SEND(Isendrecv_replace, 9)
LC_BEGINS_SEND(Isendrecv_replace_c, 9)
#endif
