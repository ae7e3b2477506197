#include "bootstrap/dial.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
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
constexpr Duration kSlice = 50ms;
constexpr Duration kLookupPeriod = 2s;
constexpr size_t kMostQuickAttempts = 10;

// In packets that every path must carry, so that a wrong MTU cannot hold up a table.
net::Connecting begin_call(net::Endpoint to) {
  constexpr int kSafeSegmentBytes = 536;
  return net::connect_tcp(to, {}, 0, kSafeSegmentBytes);
}

// Of an attempt that has ended.
net::Connecting outcome_of(Fd socket, net::Endpoint to) {
  if (const int error = net::take_socket_error(socket.get())) return {.error = error};
  // While nobody listens on a local port, the kernel may lend us that very port to call from.
  if (net::local_endpoint(socket.get()) != to) return {std::move(socket)};
  net::reset_on_close(socket.get());  // Or the port would stay taken for a minute.
  return {.error = ECONNREFUSED};
}

}  // namespace

std::optional<HostPort> parse_host_port(const std::string& text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string::npos || colon == 0) return std::nullopt;
  const auto port = parse_number<uint16_t>(text.substr(colon + 1));
  if (!port || *port == 0) return std::nullopt;
  return HostPort{text.substr(0, colon), *port};
}

net::Connecting connect_once(net::Endpoint to, Time deadline) {
  net::Connecting attempt = begin_call(to);
  if (attempt.error != 0) return attempt;
  if (!await_events({attempt.socket.get()}, POLLOUT, deadline)) return {.error = ETIMEDOUT};
  return outcome_of(std::move(attempt.socket), to);
}

net::Connecting connect_patiently(net::Endpoint to, Duration period,
                                  const std::function<bool()>& goes_on) {
  std::vector<Fd> sockets;
  std::vector<pollfd> entries;
  Time due_at{0};
  do {
    if (monotonic_now() >= due_at) {
      net::Connecting attempt = begin_call(to);
      if (attempt.error != 0) return attempt;
      entries.push_back({attempt.socket.get(), POLLOUT, 0});
      sockets.push_back(std::move(attempt.socket));
      due_at = monotonic_now() + period;
      // Each is repeated by the kernel too, and a long limit must not take many descriptors.
      if (sockets.size() >= kMostQuickAttempts) period *= 2;
    }
    if (::poll(entries.data(), entries.size(), 10) <= 0) continue;
    const auto ended = std::ranges::find_if(entries, &pollfd::revents);
    return outcome_of(std::move(sockets[ended - entries.begin()]), to);
  } while (goes_on());
  return {.error = ETIMEDOUT};
}

bool has_the_previous_version(net::Endpoint listener) {
  const Time deadline = monotonic_now() + kLongestPause;
  const Fd socket = connect_once(listener, deadline).socket;
  Bytes frame;
  WireWriter(frame).put_sized(Cipher::question_for(kVersion - 1));
  std::array<std::byte, 12> answer{};  // As far as the version.
  return socket && net::send_some(socket.get(), frame) > 0 &&
         await_events({socket.get()}, POLLIN, deadline) &&
         ::read(socket.get(), answer.data(), answer.size()) > 0 &&
         std::equal(answer.begin(), answer.end(), frame.begin());
}

net::Endpoint await_address(const HostPort& name, Time deadline) {
  for (;; std::this_thread::sleep_for(kLongestPause)) {
    try {
      return {net::resolve_host(name.host), name.port};
    } catch (const Error& error) {
      if (monotonic_now() + kLongestPause < deadline) continue;
      throw Error(error.status(), std::string(error.what()) + ", throughout the start-up timeout");
    }
  }
}

Link dial(const HostPort& to, const net::JobKey& key, Time deadline, const std::string& whom) {
  net::Endpoint address = await_address(to, deadline);
  Time looked_up_at = monotonic_now();
  return dial(address, key, deadline, whom, [&] {
    if (monotonic_now() < looked_up_at + kLookupPeriod) return;
    address = await_address(to, deadline);
    looked_up_at = monotonic_now();
  });
}

Link dial(const net::Endpoint& to, const net::JobKey& key, Time deadline, const std::string& whom,
          const std::function<void()>& meanwhile) {
  const auto goes_on = [&](Time limit) {
    if (meanwhile) meanwhile();
    return monotonic_now() < limit;
  };
  for (Duration pause = 2ms;; pause = std::min(2 * pause, kLongestPause)) {
    std::string obstacle = "what listens there is not a Latecomer job of this version";
    const Time limit = monotonic_now() + kConnectTimeout;
    net::Connecting attempt =
        connect_patiently(to, kConnectTimeout, [&] { return goes_on(limit); });
    if (attempt.error != 0) {
      obstacle = std::generic_category().message(attempt.error);
    } else {
      Link link(std::move(attempt.socket), Cipher::Role::kCaller, key);
      do {
        if (link.await_greeting(std::min(deadline, monotonic_now() + kSlice))) return link;
      } while (link.state() == Link::State::kOpen && goes_on(deadline));
      if (link.state() == Link::State::kClosed && has_the_previous_version(to))
        throw Error(LC_ERR_STARTUP, kAnotherVersion);
    }
    if (monotonic_now() + pause >= deadline) {
      throw Error(LC_ERR_STARTUP,
                  fmt::format("cannot reach {} at {} within the start-up timeout: {}", whom,
                              net::to_string(to), obstacle));
    }
    for (const Time next = monotonic_now() + pause; goes_on(next);)
      std::this_thread::sleep_for(std::min(pause, kSlice));
  }
}

}  // namespace lc::bootstrap
