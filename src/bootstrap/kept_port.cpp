#include "bootstrap/kept_port.hpp"

#include <fcntl.h>
#include <sys/socket.h>

#include <climits>

#include "base/error.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {

// Without SO_REUSEADDR, the connections that we accepted earlier would be in the way.
Fd KeptPort::listen() {
  net::try_socket_option(socket_.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (::listen(socket_.get(), INT_MAX) != 0) throw_errno(LC_ERR_STARTUP, "open the rendezvous");
  Fd copy(::fcntl(socket_.get(), F_DUPFD_CLOEXEC, 0));
  if (!copy) throw_errno(LC_ERR_RESOURCE, "open the rendezvous");
  return copy;
}

// A socket that was bound to a port by number keeps it after a shutdown. With SO_REUSEADDR it would
// share it.
void KeptPort::stop_listening() {
  net::try_socket_option(socket_.get(), SOL_SOCKET, SO_REUSEADDR, 0);
  ::shutdown(socket_.get(), SHUT_RD);
}

}  // namespace lc::bootstrap
