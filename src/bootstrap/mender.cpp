#include "bootstrap/mender.hpp"

#include <sys/eventfd.h>
#include <sys/socket.h>

#include <map>
#include <mutex>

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

// The port is shared with the KeptPort.
Fd listen_beside_others(net::Endpoint at) {
  Fd socket = Fd::opened_by(
      [] { return ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0); });
  net::try_socket_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  net::try_socket_option(socket.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  const sockaddr_in address = net::to_sockaddr(at);
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    throw_errno(LC_ERR_STARTUP, "listen for a launcher");
  }
  return socket;
}

net::Mac proof_of(Cipher::Role role, const Link::Ends& ends) {
  return net::compute_mac(ends.key, role == Cipher::Role::kCaller ? "caller" : "answerer", {});
}

// All children call one port, and may have been reset together. So their Menders share a listener.
class Door {
 public:
  struct Caller {
    Link link;
    uint64_t received = 0;
  };

  static std::shared_ptr<Door> at(const Link::Ends& ends) {
    static std::mutex mutex;
    static auto& doors =
        *new std::map<std::tuple<uint32_t, uint16_t, net::JobKey>, std::weak_ptr<Door>>;
    const std::lock_guard lock(mutex);
    std::weak_ptr<Door>& known = doors[{ends.local.ip, ends.local.port, ends.common_key}];
    std::shared_ptr<Door> door = known.lock();
    if (!door) known = door = std::make_shared<Door>(ends);
    return door;
  }

  explicit Door(const Link::Ends& ends)
      : listener_(listen_beside_others(ends.local), ends.common_key, 1) {}

  std::optional<Caller> take_caller_with(const net::Mac& proof) {
    const std::lock_guard lock(mutex_);
    while (const auto event = listener_.await_event(monotonic_now() + 1ms)) {
      const auto* resume = event->message ? std::get_if<Resume>(&*event->message) : nullptr;
      if (resume == nullptr) continue;
      waiting_.insert_or_assign(resume->proof,
                                Caller{listener_.release(event->client), resume->received});
    }
    auto caller = waiting_.extract(proof);
    return caller ? std::optional(std::move(caller.mapped())) : std::nullopt;
  }

 private:
  std::mutex mutex_;
  Listener listener_;
  std::map<net::Mac, Caller> waiting_;
};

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
  Link link(std::move(attempt.socket), Cipher::Role::kCaller, ends_.common_key);
  link.keep_alive();
  const auto is_open = [&] { return link.state() == Link::State::kOpen && goes_on(); };
  while (!link.await_greeting(monotonic_now() + kPause)) {
    if (!is_open()) return std::nullopt;
  }
  link.send(Resume{ends_.received, proof_of(ends_.role, ends_)});
  while (is_open()) {
    const std::optional<Message> answer = link.await_message(monotonic_now() + kPause);
    const auto* resume = answer ? std::get_if<Resume>(&*answer) : nullptr;
    if (resume && net::same_mac(resume->proof, proof_of(Cipher::Role::kAnswerer, ends_)))
      return Mended{std::move(link), resume->received};
  }
  return std::nullopt;
}

std::optional<Mender::Mended> Mender::answer() const {
  const std::shared_ptr<Door> door = Door::at(ends_);
  for (; goes_on(); std::this_thread::sleep_for(kPause)) {
    std::optional<Door::Caller> caller =
        door->take_caller_with(proof_of(Cipher::Role::kCaller, ends_));
    if (!caller) continue;
    caller->link.keep_alive();
    caller->link.send(Resume{ends_.received, proof_of(ends_.role, ends_)});
    return Mended{std::move(caller->link), caller->received};
  }
  return std::nullopt;
}

}  // namespace lc::bootstrap
