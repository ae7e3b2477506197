#include "bootstrap/dial.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <system_error>
#include <thread>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "bootstrap/poller.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {
namespace {

using namespace std::chrono_literals;

// After this the kernel's own retries come too seldom to notice a machine that has just come up.
constexpr Duration kConnectPatience = 4s;
constexpr Duration kLongestPause = 500ms;

// Returns an errno, or 0.
int finish_connecting(const net::Connecting& attempt, net::Endpoint to, Time deadline) {
  if (attempt.error != 0) return attempt.error;
  const int fd = attempt.socket.get();
  if (!await_events({fd}, POLLOUT, deadline)) return ETIMEDOUT;
  if (const int error = net::take_socket_error(fd)) return error;
  // While nobody listens on a local port, the kernel may lend us that very port to call from.
  return net::local_endpoint(fd) == to ? ECONNREFUSED : 0;
}

}  // namespace

Link dial(net::Endpoint to, const net::JobKey& key, Time deadline, const std::string& whom) {
  for (Duration pause = 2ms;; pause = std::min(2 * pause, kLongestPause)) {
    std::string obstacle = "what listens there is not a Latecomer job of this version";
    net::Connecting attempt = net::connect_tcp(to);
    const Time patience = std::min(deadline, monotonic_now() + kConnectPatience);
    if (const int error = finish_connecting(attempt, to, patience)) {
      obstacle = std::generic_category().message(error);
      attempt.socket = Fd();
    } else if (Link link(std::move(attempt.socket), Cipher::Role::kCaller, key);
               link.await_greeting(deadline)) {
      return link;
    }
    if (monotonic_now() + pause >= deadline) {
      throw Error(LC_ERR_STARTUP,
                  fmt::format("cannot reach {} at {} within the start-up timeout: {}", whom,
                              net::to_string(to), obstacle));
    }
    std::this_thread::sleep_for(pause);
  }
}

}  // namespace lc::bootstrap
