#pragma once

// Tells the head that a host is alive, though its own connection is silent: that may be cut alone,
// or TCP may have yet to try again after an outage.
//
// A daemon that misses the head sends its name to others, in datagrams. Those whose launchers have
// ended listen, and pass it on. Only then would the head give a host up, and no rank needs the
// port.

#include "base/fd.hpp"
#include "hosts/messages.hpp"

namespace lc::hosts {

class Hearsay {
 public:
  void handle(const Peers& peers);
  // A few at each call, in turn: any of them may be the only one that the head hears.
  void tell_peers(uint64_t own_name);
  // Listens from now on, if the port is free. Does not wait.
  std::optional<HeardOf> take(net::Endpoint own);
  bool is_listening() const { return static_cast<bool>(socket_); }
  void stop_listening() { socket_ = Fd(); }

 private:
  std::vector<Rendezvous> peers_;
  uint64_t told_ = 0;
  Fd socket_;
};

}  // namespace lc::hosts
