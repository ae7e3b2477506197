#pragma once

// How a daemon outlives its remote shell, as when the network resets that.
//
// The head names each daemon, which listens under that name on its own host. When the shell ends,
// the head starts another, whose process only copies bytes to and from that daemon. If there is
// none, it says Goodbye. A daemon that nobody calls in time ends its ranks as SIGTERM would.

#include "base/fd.hpp"
#include "base/types.hpp"

namespace lc::hosts {

// One of these holds the name, in the environment of `latecomer daemon`.
inline constexpr const char* kDaemonVariable = "LATECOMER_INTERNAL_DAEMON";
inline constexpr const char* kRedialVariable = "LATECOMER_INTERNAL_REDIAL";

// From the connection's end. An outage that has broken it may well last as long again.
constexpr Duration time_to_redial(Duration silence_before) {
  return std::chrono::seconds(10) + silence_before;
}

Fd listen_for_redials(uint64_t daemon);
// Nothing if no process of this user is waiting.
Fd accept_redial(int listener);
// Joins the standard input and output to the daemon, until either side ends.
void relay_to(uint64_t daemon);

}  // namespace lc::hosts
