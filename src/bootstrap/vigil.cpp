#include "bootstrap/vigil.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "base/clock.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {
namespace {

constexpr size_t kOpenKnocks = 48;
constexpr Duration kQuickRoundTrip = std::chrono::milliseconds(100);
// A launcher may have thousands of ranks to look at.
constexpr Duration kProcessPeriod = 4 * Vigil::kPeriod;

}  // namespace

// A process that is being traced is often found stopped, but each time after more switches.
std::string current_stop(const std::string& folder) {
  std::ifstream status(folder + "/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("State:") && line.find("stop") == std::string::npos) break;
    if (line.starts_with("voluntary_ctxt_switches:")) return line;
  }
  return "";
}

bool Vigil::is_cut(Link& link) const {
  const Duration limit = timeout_ * 4 / 5 + path_setup_;
  const Duration pulse_period = timeout_ / 10;
  Link::Silence& silence = link.silence();
  const Time now = monotonic_now();
  silence.length += std::min(now - std::exchange(silence.checked_at, now), 4 * kPeriod);
  silence.length = std::min(silence.length, net::time_since_heard(link.fd()));
  if (std::min(silence.length, now - silence.pulsed_at) >= pulse_period) {
    link.pulse();
    silence.pulsed_at = now;
  }
  const bool is_silent = silence.length >= limit / 3;
  if (net::time_since_heard(link.fd()) < pulse_period) silence.is_rejected = false;
  // Behind a queue, calls must be on their way before the pulses back off.
  if (is_silent || net::round_trip_of(link.fd()) > kQuickRoundTrip) {
    silence.is_rejected |= link.take_rejection();  // Then a firewall would be what refuses.
    if (!silence.is_rejected && knock(link, is_silent ? Duration(0) : pulse_period))
      silence.length = {};
  } else {
    silence.knocks.clear();
  }
  return silence.length >= limit + 2 * net::round_trip_of(link.fd()) &&
         !net::waits_for_reader(link.fd());
}

// On a lossy path TCP soon repeats a pulse too seldom, whereas each new call is a fresh chance. Its
// refusal is as good an answer as any. Returns whether one has come.
bool Vigil::knock(Link& link, Duration period) const {
  Link::Silence& silence = link.silence();
  if (silence.checked_at - silence.knocked_at >= period) {
    silence.knocked_at = silence.checked_at;
    net::Endpoint door = link.ends().remote;
    if (link.ends().role == Cipher::Role::kAnswerer && open_port_ != 0) door.port = open_port_;
    if (silence.knocks.size() == kOpenKnocks) silence.knocks.erase(silence.knocks.begin());
    silence.knocks.push_back(net::connect_tcp(door).socket);
  }
  return std::erase_if(silence.knocks, [](const Fd& call) {
           return net::is_established(call.get()) ||
                  net::take_socket_error(call.get()) == ECONNREFUSED;
         }) > 0;
}

bool Vigil::is_any_running() const {
  return std::ranges::any_of(neighbours_, [&](const auto& entry) {
    return entry.second.stop.empty() && entry.second.steady_for >= patience() / 2;
  });
}

std::optional<std::string> Vigil::find_stopped() {
  const Time now = monotonic_now();
  if (now - checked_at_ < kProcessPeriod) return std::nullopt;
  const Duration elapsed = std::min(now - checked_at_, 2 * kProcessPeriod);
  std::optional<std::string> found;
  for (auto& [rank, process] : neighbours_) {
    const std::string before =
        std::exchange(process.stop, current_stop(fmt::format("/proc/{}", process.pid)));
    process.steady_for = before == process.stop ? process.steady_for + elapsed : Duration(0);
    if (!found && !before.empty() && process.steady_for + kProcessPeriod >= patience())
      found = fmt::format("rank {} has been stopped during lc_init", rank);
  }
  checked_at_ = monotonic_now();
  return found;
}

}  // namespace lc::bootstrap
