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
  static constexpr size_t kMostPeers = 16;

  void handle(const Peers& peers) { peers_ = peers; }
  void tell_peers(uint64_t own_name) const;
  // Listens from now on, if the port is free. Does not wait.
  std::optional<HeardOf> take(net::Endpoint own);
  void stop_listening() { socket_ = Fd(); }

 private:
  Peers peers_;
  Fd socket_;
};

}  // namespace lc::hosts
