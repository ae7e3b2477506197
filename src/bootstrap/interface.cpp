#include "bootstrap/interface.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <fnmatch.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <map>
#include <memory>
#include <sstream>

#include "base/environment.hpp"
#include "base/error.hpp"
#include "net/socket.hpp"

namespace lc::bootstrap {
namespace {

// These exist on every machine of a cluster, often with the same address, and lead nowhere.
constexpr std::string_view kBridgePrefixes[] = {"docker", "br-", "veth",   "virbr", "lxc",
                                                "lxd",    "cni", "podman", "cali",  "flannel"};

struct InterfaceFilter {
  std::vector<std::string> included;
  std::vector<std::string> excluded;
};

InterfaceFilter parse_wishes(std::string_view wanted) {
  InterfaceFilter filter;
  std::istringstream entries{std::string(wanted)};
  bool excluding = false;
  for (std::string entry; std::getline(entries >> std::ws, entry, ',');) {
    excluding = std::erase(entry, '^') > 0 || excluding;
    (excluding ? filter.excluded : filter.included).push_back(entry);
  }
  return filter;
}

bool matches(const std::string& entry, const Interface& interface) {
  const size_t slash = entry.find('/');
  const auto network = parse_ip(entry.substr(0, slash));
  if (slash == std::string::npos) {
    return network ? *network == interface.ip
                   : ::fnmatch(entry.c_str(), interface.name.c_str(), 0) == 0;
  }
  const auto bits = parse_number<uint32_t>(std::string_view(entry).substr(slash + 1));
  if (!network || !bits || *bits > 32) {
    throw Error(LC_ERR_ARGUMENT,
                fmt::format("'{}' in LATECOMER_INTERFACE is not a block like 10.1.0.0/16", entry));
  }
  return uint64_t{*network ^ interface.ip} >> (32 - *bits) == 0;
}

// entries.size() if none matches.
size_t first_match(const std::vector<std::string>& entries, const Interface& interface) {
  const auto fits = [&](const std::string& entry) { return matches(entry, interface); };
  return std::ranges::find_if(entries, fits) - entries.begin();
}

// Lower is better.
int preference(const Interface& interface, const Routes& routes) {
  if (is_loopback(interface.ip)) return routes.all_local ? 0 : 5;
  if (interface.ip == routes.proven_ip) return 1;
  if (interface.ip == routes.default_ip) return 2;
  const auto begins = [&](std::string_view prefix) { return interface.name.starts_with(prefix); };
  return std::ranges::any_of(kBridgePrefixes, begins) ? 4 : 3;
}

}  // namespace

std::optional<uint32_t> parse_ip(const std::string& text) {
  in_addr address{};
  if (::inet_pton(AF_INET, text.c_str(), &address) != 1) return std::nullopt;
  return ntohl(address.s_addr);
}

std::string ip_to_string(uint32_t ip) {
  const std::string endpoint = net::to_string({ip, 0});
  return endpoint.substr(0, endpoint.find(':'));
}

std::vector<Interface> list_interfaces() {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) throw_errno(LC_ERR_STARTUP, "list the network interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, ::freeifaddrs);
  std::vector<Interface> interfaces;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const auto* address = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr);
    if (address != nullptr && address->sin_family == AF_INET && (entry->ifa_flags & IFF_UP) != 0) {
      interfaces.push_back({entry->ifa_name, net::from_sockaddr(*address).ip});
    }
  }
  return interfaces;
}

uint32_t mtu_at(uint32_t ip) {
  const std::vector<Interface> interfaces = list_interfaces();
  const auto found = std::ranges::find(interfaces, ip, &Interface::ip);
  if (found == interfaces.end()) return 0;
  ifreq request{};
  found->name.copy(request.ifr_name, sizeof request.ifr_name - 1);
  const Fd socket = Fd::opened_by([] { return ::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0); });
  return ::ioctl(socket.get(), SIOCGIFMTU, &request) == 0 ? request.ifr_mtu : 0;
}

uint32_t least_mtu(const net::Rails& rails) {
  uint32_t least = UINT32_MAX;
  for (const net::Rail rail : rails.own()) least = std::min(least, mtu_at(rails.ip(rail)));
  return least;
}

uint32_t default_route_ip() {
  // Connecting a UDP socket only looks up the route. RFC 5737 keeps this address off real networks.
  return net::local_endpoint(net::connect_udp({*parse_ip("203.0.113.1"), 9}).get()).ip;
}

std::vector<uint32_t> rank_ips(std::string_view wanted, std::span<const Interface> interfaces,
                               const Routes& routes) {
  const auto [included, excluded] = parse_wishes(wanted);
  std::multimap<std::pair<size_t, int>, uint32_t> by_score;
  std::string offered;
  for (const Interface& interface : interfaces) {
    offered += fmt::format(" {} ({})", interface.name, ip_to_string(interface.ip));
    const std::pair score(first_match(included, interface), preference(interface, routes));
    const bool allowed = (included.empty() || score.first < included.size()) &&
                         first_match(excluded, interface) == excluded.size();
    if (allowed) by_score.emplace(score, interface.ip);
  }
  std::vector<uint32_t> ips;
  for (const auto& [score, ip] : by_score) {
    if (std::ranges::count(ips, ip) == 0 && (ips.empty() || !is_loopback(ip))) ips.push_back(ip);
  }
  if (!ips.empty()) return ips;
  throw Error(LC_ERR_STARTUP,
              fmt::format("no network interface fits LATECOMER_INTERFACE=\"{}\"; those up are:{}",
                          wanted, offered.empty() ? " none" : offered));
}

}  // namespace lc::bootstrap
