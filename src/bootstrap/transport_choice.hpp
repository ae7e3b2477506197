#pragma once

// Settles which transport a job uses. Only LATECOMER_TRANSPORT=auto leaves anything to settle, and
// that takes two more rounds of allgather. In the first, every rank says whether it could open the
// RDMA transport, since any of them may come to run an engine. Each node's lowest rank also gives
// the address of a second endpoint, and with those the nodes make a TransportTrial. In the second
// round they say how that went. All ranks read the same records, so all choose alike.

#include "bootstrap/discovery.hpp"
#include "net/transport.hpp"

namespace lc::bootstrap {

struct TransportChoice {
  std::unique_ptr<net::Transport> transport;
  std::string name;  // As LATECOMER_TRANSPORT would force it.
  std::string reason;

  std::string describe() const { return name + ", because " + reason; }
};

// Collective. Comes before the discovery's `join`.
TransportChoice choose_transport(Discovery& discovery, const Settings& settings);
// What a job would choose if all its nodes were like this one. The trial stays within it.
TransportChoice choose_transport_alone(const Settings& settings, uint32_t ip);

// For the user of a job that has chosen TCP, if this machine has an RDMA card. Otherwise empty.
std::string notice_of_unused_card(const TransportChoice& choice, const Settings& settings);

}  // namespace lc::bootstrap
