#include "bootstrap/mender.hpp"

#include <sys/eventfd.h>
#include <sys/socket.h>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "bootstrap/dial.hpp"
#include "bootstrap/listener.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPause = 20ms;
constexpr Duration kConnectTimeout = 500ms;

// The port is shared with the KeptPort, and with the Menders of other children. A call that
// reaches the wrong one is refused, and is made again.
Fd listen_beside_others(net::Endpoint at) {
  Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  net::try_socket_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  net::try_socket_option(socket.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  const sockaddr_in address = net::to_sockaddr(at);
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    throw_errno(LC_ERR_STARTUP, "listen for a launcher");
  }
  return socket;
}

}  // namespace

Mender::Mender(const Link::Ends& ends) : ends_(ends), event_(::eventfd(0, EFD_CLOEXEC)) {
  if (!event_) throw_errno(LC_ERR_RESOURCE, "create an eventfd");
  thread_ = std::jthread([this] { run(); });
}

void Mender::hurry(Duration time_limit) {
  deadline_ = std::min(deadline_.load(), monotonic_now() + time_limit);
}

bool Mender::goes_on() const { return monotonic_now() < deadline_.load(); }

void Mender::run() {
  while (!mended_ && goes_on()) {
    try {
      mended_ = ends_.role == Cipher::Role::kCaller ? call() : answer();
    } catch (const std::exception&) {
      // The port or a descriptor may be free next time.
    }
    if (!mended_) std::this_thread::sleep_for(kPause);
  }
  has_ended_ = true;
  ::eventfd_write(event_.get(), 1);
}

// It never hangs up on a slow answer: the other end would take that for our death.
std::optional<Mender::Mended> Mender::call() const {
  net::Connecting attempt = connect_once(ends_.remote, monotonic_now() + kConnectTimeout);
  if (attempt.error != 0) return std::nullopt;
  Link link(std::move(attempt.socket), Cipher::Role::kCaller, ends_.key);
  link.keep_alive();
  const auto is_open = [&] { return link.state() == Link::State::kOpen && goes_on(); };
  while (!link.await_greeting(monotonic_now() + kPause)) {
    if (!is_open()) return std::nullopt;
  }
  link.send(Resume{ends_.received});
  while (is_open()) {
    const std::optional<Message> answer = link.await_message(monotonic_now() + kPause);
    if (const auto* resume = answer ? std::get_if<Resume>(&*answer) : nullptr)
      return Mended{std::move(link), resume->received};
  }
  return std::nullopt;
}

std::optional<Mender::Mended> Mender::answer() const {
  Listener listener(listen_beside_others(ends_.local), ends_.key, 1);
  while (goes_on()) {
    const auto event = listener.await_event(monotonic_now() + kPause);
    const auto* resume = event && event->message ? std::get_if<Resume>(&*event->message) : nullptr;
    if (resume == nullptr) continue;
    Link link = listener.release(event->client);
    link.keep_alive();
    link.send(Resume{ends_.received});
    return Mended{std::move(link), resume->received};
  }
  return std::nullopt;
}

}  // namespace lc::bootstrap
