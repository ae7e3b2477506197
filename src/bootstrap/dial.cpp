#include "bootstrap/dial.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <system_error>
#include <thread>

#include "base/clock.hpp"
#include "base/environment.hpp"
#include "base/error.hpp"
#include "bootstrap/change_watcher.hpp"

namespace lc::bootstrap {
namespace {

using namespace std::chrono_literals;

// After this the kernel's own retries come too seldom to notice a machine that has just come up.
constexpr Duration kConnectTimeout = 4s;
constexpr Duration kLongestPause = 500ms;

}  // namespace

std::optional<HostPort> parse_host_port(const std::string& text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string::npos || colon == 0) return std::nullopt;
  const auto port = parse_number<uint16_t>(text.substr(colon + 1));
  if (!port || *port == 0) return std::nullopt;
  return HostPort{text.substr(0, colon), *port};
}

net::Connecting connect_once(net::Endpoint to, Time deadline) {
  net::Connecting attempt = net::connect_tcp(to);
  if (attempt.error != 0) return attempt;
  const int fd = attempt.socket.get();
  if (!await_events({fd}, POLLOUT, deadline)) return {.error = ETIMEDOUT};
  if (const int error = net::take_socket_error(fd)) return {.error = error};
  // While nobody listens on a local port, the kernel may lend us that very port to call from.
  if (net::local_endpoint(fd) == to) return {.error = ECONNREFUSED};
  return attempt;
}

Link dial(net::Endpoint to, const net::JobKey& key, Time deadline, const std::string& whom,
          const std::function<void()>& between_tries) {
  for (Duration pause = 2ms;; pause = std::min(2 * pause, kLongestPause)) {
    std::string obstacle = "what listens there is not a Latecomer job of this version";
    net::Connecting attempt = connect_once(to, monotonic_now() + kConnectTimeout);
    if (attempt.error != 0) {
      obstacle = std::generic_category().message(attempt.error);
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
    if (between_tries) between_tries();
  }
}

}  // namespace lc::bootstrap
