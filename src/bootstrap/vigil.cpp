#include "bootstrap/vigil.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "base/clock.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {
namespace {

constexpr size_t kOpenKnocks = 4;
// A launcher may have thousands of ranks to look at.
constexpr Duration kProcessPeriod = 4 * Vigil::kPeriod;

// On a lossy path TCP soon repeats a pulse too seldom, whereas each new call is a fresh chance. Its
// refusal is as good an answer as any.
bool knock(net::Endpoint at, std::vector<Fd>& knocks) {
  if (knocks.size() == kOpenKnocks) knocks.erase(knocks.begin());
  knocks.push_back(net::connect_tcp(at).socket);
  return std::ranges::any_of(knocks, [](const Fd& call) {
    return net::is_established(call.get()) || net::take_socket_error(call.get()) == ECONNREFUSED;
  });
}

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
  if (silence.length < limit / 3) {
    silence.knocks.clear();
    silence.is_rejected = false;
    return false;
  }
  silence.is_rejected |= link.take_rejection();  // Then a firewall would be what refuses.
  if (!silence.is_rejected && knock(link.ends().remote, silence.knocks)) silence.length = {};
  return silence.length >= limit + 2 * net::round_trip_of(link.fd()) &&
         !net::waits_for_reader(link.fd());
}

std::optional<std::string> Vigil::find_stopped() {
  const Time now = monotonic_now();
  if (now - checked_at_ < kProcessPeriod) return std::nullopt;
  const Duration elapsed = std::min(now - checked_at_, 2 * kProcessPeriod);
  for (auto& [rank, process] : neighbours_) {
    const std::string before =
        std::exchange(process.stop, current_stop(fmt::format("/proc/{}", process.pid)));
    const bool lasts = !before.empty() && before == process.stop;
    process.stopped_for = lasts ? process.stopped_for + elapsed : Duration(0);
    if (process.stopped_for + kProcessPeriod >= patience())
      return fmt::format("rank {} has been stopped during lc_init", rank);
  }
  checked_at_ = monotonic_now();
  return std::nullopt;
}

}  // namespace lc::bootstrap
