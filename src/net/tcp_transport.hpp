#pragma once

#include "net/transport.hpp"

namespace lc::net {

// A TCP connection for each reliable lane to each peer in use, and UDP for the express lane. An
// empty `congestion_control` leaves the choice to us.
std::unique_ptr<Transport> open_tcp_transport(const Settings& settings, const Rails& rails,
                                              const std::string& congestion_control = {});
// The same, beside a fabric. It turns away a rank that was wrongly set to use TCP for its frames.
std::unique_ptr<Transport> open_tcp_detour(const Settings& settings, const Rails& rails);

// What such a transport's address says.
struct TcpAddress {
  Endpoint stream;
  Endpoint express;
};
TcpAddress decode_tcp_address(const TransportAddress& address);
TransportAddress encode_tcp_address(const TcpAddress& address);

}  // namespace lc::net
