#pragma once

// Which of a machine's addresses to listen on. All are IPv4, in host byte order.

#include <optional>
#include <string>
#include <string_view>

#include "base/types.hpp"
#include "net/rails.hpp"

namespace lc::bootstrap {

inline constexpr uint32_t kLoopbackIp = 0x7f000001;

constexpr bool is_loopback(uint32_t ip) { return ip >> 24 == kLoopbackIp >> 24; }

// Dotted quads.
std::optional<uint32_t> parse_ip(const std::string& text);
std::string ip_to_string(uint32_t ip);

struct Interface {
  std::string name;
  uint32_t ip = 0;
};

// Those that are up. One with several addresses is listed once for each.
std::vector<Interface> list_interfaces();

// The MTU of the interface that has this address, or 0.
uint32_t mtu_at(uint32_t ip);
uint32_t least_mtu(const net::Rails& rails);

// Our address on the default route, or 0. Sends nothing.
uint32_t default_route_ip();

// What is known of the way to the other ranks.
struct Routes {
  bool all_local = false;  // They are all on this machine, and in this network namespace.
  uint32_t proven_ip = 0;  // From which we have reached the rendezvous, or 0.
  uint32_t default_ip = 0;
};

// The addresses that `wanted`, which is LATECOMER_INTERFACE, allows. Those that match an earlier
// entry come first. Then the order is: loopback if that will do, the proven route, the default
// route, physical interfaces, container bridges. Throws if there is none.
std::vector<uint32_t> rank_ips(std::string_view wanted, std::span<const Interface> interfaces,
                               const Routes& routes);

inline uint32_t choose_ip(std::string_view wanted, std::span<const Interface> interfaces,
                          const Routes& routes) {
  return rank_ips(wanted, interfaces, routes).front();
}

}  // namespace lc::bootstrap
