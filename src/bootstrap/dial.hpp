#pragma once

#include <functional>

#include "bootstrap/link.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {

struct HostPort {
  std::string host;
  uint16_t port = 0;
};

// Reads "HOST:PORT".
std::optional<HostPort> parse_host_port(const std::string& text);

// Gives a connected socket or an errno.
net::Connecting connect_once(net::Endpoint to, Time deadline);

// The same, but begins another attempt each `period` until one of them ends. Gives up when
// `goes_on`, which it asks every 10 ms, says no.
net::Connecting connect_patiently(net::Endpoint to, Duration period,
                                  const std::function<bool()>& goes_on);

// Calls `to` again and again until a Listener greets us: it may not be listening yet. At the
// deadline it throws, saying that `whom` cannot be reached and why. `meanwhile` is called often,
// and may throw, or change `to`.
Link dial(const net::Endpoint& to, const net::JobKey& key, Time deadline, const std::string& whom,
          const std::function<void()>& meanwhile = {});
// The same for a name, which the name service may learn only later, or may still have wrong.
Link dial(const HostPort& to, const net::JobKey& key, Time deadline, const std::string& whom);

// That version hangs up on ours without a word, so it is called again in its own.
bool has_the_previous_version(net::Endpoint listener);

// Waits for the name service to know it. At the deadline it throws.
net::Endpoint await_address(const HostPort& name, Time deadline);

}  // namespace lc::bootstrap
