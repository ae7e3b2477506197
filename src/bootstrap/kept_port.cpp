#include "bootstrap/kept_port.hpp"

#include <fcntl.h>
#include <sys/socket.h>

#include <climits>

#include "base/error.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {

// The listener needs SO_REUSEADDR, or the connections that it has accepted would be in its way. But
// with that, anyone may share its port while it does not listen. The guard shares only by
// SO_REUSEPORT, which is limited to one user.
KeptPort::KeptPort(Fd listening)
    : socket_(std::move(listening)),
      guard_(Fd::opened_by([] { return ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0); })) {
  net::try_socket_option(socket_.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  net::try_socket_option(guard_.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  net::try_socket_option(guard_.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  const sockaddr_in address = net::to_sockaddr(net::local_endpoint(socket_.get()));
  if (::bind(guard_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    throw_errno(LC_ERR_STARTUP, "keep the rendezvous's port");
  net::try_socket_option(guard_.get(), SOL_SOCKET, SO_REUSEADDR, 0);
}

Fd KeptPort::listen() {
  if (::listen(socket_.get(), INT_MAX) != 0) throw_errno(LC_ERR_STARTUP, "open the rendezvous");
  Fd copy = Fd::opened_by([&] { return ::fcntl(socket_.get(), F_DUPFD_CLOEXEC, 0); });
  if (!copy) throw_errno(LC_ERR_RESOURCE, "open the rendezvous");
  return copy;
}

// A socket that was bound to a port by number keeps it after a shutdown.
void KeptPort::stop_listening() { ::shutdown(socket_.get(), SHUT_RD); }

}  // namespace lc::bootstrap
