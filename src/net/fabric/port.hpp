#pragma once

#include "net/fabric/card.hpp"

namespace lc::net::fabric {

// One reliable-datagram endpoint of libfabric, on the interface that has `ip` if there is a choice.
// An empty `provider` is left to libfabric. Throws if none will do, or if this process may not lock
// enough memory for it.
std::unique_ptr<Card> open_port(const std::string& provider, uint32_t ip);

}  // namespace lc::net::fabric
