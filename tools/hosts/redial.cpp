#include "hosts/redial.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "bootstrap/change_watcher.hpp"
#include "hosts/channel.hpp"

namespace lc::hosts {
namespace {

// Returns whether `call` succeeds. The address is abstract, so it goes with the daemon.
bool at_address(auto call, const Fd& socket, uint64_t daemon) {
  sockaddr_un address{AF_UNIX};
  fmt::format_to(address.sun_path + 1, "latecomer-daemon-{}", daemon);
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

bool leads_to_this_user(const Fd& socket) {
  ucred peer{};
  socklen_t bytes = sizeof peer;
  return ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &bytes) == 0 &&
         peer.uid == ::geteuid();
}

// False once either has ended.
bool copy(int from, Outlet& to) {
  while (to.flush() && to.has_reader()) {
    const std::optional<std::string> bytes = read_some(from);
    if (!bytes || bytes->empty()) return !bytes;
    to.write(*bytes);
  }
  return to.has_reader();
}

}  // namespace

Fd listen_for_redials(uint64_t daemon) {
  Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (!at_address(::bind, socket, daemon) || ::listen(socket.get(), SOMAXCONN) != 0)
    throw_errno(LC_ERR_RESOURCE, "open the daemon's socket");
  return socket;
}

Fd accept_redial(int listener) {
  while (true) {
    Fd socket(::accept4(listener, nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket || leads_to_this_user(socket)) return socket;
  }
}

void relay_to(uint64_t daemon) {
  const Fd from_head = without_blocking(Fd(STDIN_FILENO));
  Outlet head{Fd(STDOUT_FILENO)};
  Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!at_address(::connect, socket, daemon) || !leads_to_this_user(socket))
    return head.write(to_line(Goodbye{}));
  Outlet other(std::move(socket));
  bootstrap::ChangeWatcher watcher;
  for (const int fd : {from_head.get(), head.fd(), other.fd()}) watcher.watch(fd);
  while (copy(from_head.get(), other) && copy(other.fd(), head)) {
    bootstrap::await_events({watcher.fd()}, POLLIN, kNever);
    watcher.take_changed();
  }
}

}  // namespace lc::hosts
