#pragma once

#include "net/transport.hpp"

namespace lc::net::fabric {

// Frames over one reliable-datagram endpoint of libfabric. An empty `provider` leaves the choice
// to libfabric.
std::unique_ptr<Transport> open_transport(const Settings& settings, uint32_t ip,
                                          const std::string& provider);

}  // namespace lc::net::fabric
