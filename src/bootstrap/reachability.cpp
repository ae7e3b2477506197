#include "bootstrap/reachability.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "bootstrap/interface.hpp"

namespace lc::bootstrap {
namespace {

using Tcp = ProbeResult::Tcp;

constexpr size_t kUndecided = SIZE_MAX;

// The probes of one site at another.
struct Edge {
  size_t from;
  size_t to;
  std::span<const ProbeResult> results;
  size_t columns;

  // Where a site is undecided, any of its addresses counts.
  bool works(const std::vector<size_t>& chosen) const {
    for (size_t index = 0; index < results.size(); ++index) {
      if ((chosen[from] == kUndecided || chosen[from] == index / columns) &&
          (chosen[to] == kUndecided || chosen[to] == index % columns) && results[index].works())
        return true;
    }
    return false;
  }
};

class Graph {
 public:
  explicit Graph(const std::vector<Site>& sites) : sites_(sites), edges_at_(sites.size()) {
    for (size_t from = 0; from < sites.size(); ++from) {
      std::span<const ProbeResult> rest = sites[from].results;
      for (const size_t to : targets_of(from, sites.size())) {
        const size_t columns = sites[to].addresses.size();
        const size_t count = std::min(rest.size(), sites[from].addresses.size() * columns);
        edges_at_[from].push_back(edges_.size());
        edges_at_[to].push_back(edges_.size());
        edges_.push_back({from, to, rest.first(count), columns});
        rest = rest.subspan(count);
      }
    }
  }

  // Round the ring, each site takes the first address that goes with most of its neighbours'.
  std::vector<size_t> choose_after(size_t first_sites_address) const {
    std::vector<size_t> chosen(sites_.size(), kUndecided);
    chosen[0] = first_sites_address;
    for (size_t site = 1; site < sites_.size(); ++site) {
      std::vector<ptrdiff_t> scores;
      for (chosen[site] = 0; chosen[site] < sites_[site].addresses.size(); ++chosen[site]) {
        scores.push_back(std::ranges::count_if(
            edges_at_[site], [&](size_t edge) { return edges_[edge].works(chosen); }));
      }
      chosen[site] = std::ranges::max_element(scores) - scores.begin();
    }
    return chosen;
  }

  size_t broken_edges(const std::vector<size_t>& chosen) const {
    return std::ranges::count_if(edges_, [&](const Edge& edge) { return !edge.works(chosen); });
  }

  // One of those that keep some site from another, if any do.
  const Edge* fatal_edge(const std::vector<size_t>& chosen) const {
    const Edge* outward = edge_to_unreached(chosen, &Edge::from, &Edge::to);
    return outward ? outward : edge_to_unreached(chosen, &Edge::to, &Edge::from);
  }

 private:
  const Edge* edge_to_unreached(const std::vector<size_t>& chosen, size_t Edge::*near,
                                size_t Edge::*far) const {
    std::vector<bool> reached(sites_.size());
    reached[0] = true;
    for (std::vector<size_t> open{0}; !open.empty();) {
      const size_t site = open.back();
      open.pop_back();
      for (const size_t index : edges_at_[site]) {
        const Edge& edge = edges_[index];
        if (reached[edge.*far] || !edge.works(chosen)) continue;
        reached[edge.*far] = true;
        open.push_back(edge.*far);
      }
    }
    const auto found = std::ranges::find_if(
        edges_, [&](const Edge& edge) { return reached[edge.*near] && !reached[edge.*far]; });
    return found == edges_.end() ? nullptr : &*found;
  }

  const std::vector<Site>& sites_;
  std::vector<Edge> edges_;
  std::vector<std::vector<size_t>> edges_at_;  // By site.
};

std::string describe(const Site& site) {
  std::vector<std::string> ips;
  ips.reserve(site.addresses.size());
  for (const ProbeAddress& address : site.addresses) ips.push_back(ip_to_string(address.ip));
  return fmt::format("{} ({})", site.host, fmt::join(ips, ", "));
}

std::string describe(const ProbeResult& result, const ProbeAddress& to) {
  constexpr std::string_view kFirewall =
      "If a firewall is in the way, open a range of ports for both TCP and UDP, and set "
      "LATECOMER_PORTS to it. Or choose another network with LATECOMER_INTERFACE";
  if (result.works()) {
    return "TCP and UDP pass, but not on a network that all machines have. Choose one with "
           "LATECOMER_INTERFACE";
  }
  if (result.tcp >= Tcp::kShortOnly && !result.udp_answered)
    return fmt::format("TCP passes, but UDP to port {} does not. {}", to.udp_port, kFirewall);
  if (result.tcp == Tcp::kStalled)
    return fmt::format("TCP to port {} connects, but carries nothing. {}", to.tcp_port, kFirewall);
  if (result.tcp == Tcp::kShortOnly) {
    return "TCP connects, but long packets are lost. Give the machines an MTU that the whole path "
           "carries, or choose another network with LATECOMER_INTERFACE";
  }
  const char* fate = result.tcp == Tcp::kSilent    ? "gets no answer"
                     : result.tcp == Tcp::kRefused ? "is refused"
                                                   : "finds no route, or is rejected";
  return fmt::format("TCP to port {} {}, and UDP to port {} {}. {}", to.tcp_port, fate, to.udp_port,
                     result.udp_answered ? "passes" : "gets no answer", kFirewall);
}

// By the pair of addresses that got furthest.
std::string describe(const Edge& edge, const std::vector<Site>& sites) {
  const Site& from = sites[edge.from];
  const Site& to = sites[edge.to];
  std::string who = fmt::format("{} cannot reach {}", describe(from), describe(to));
  for (const Site* site : {&from, &to}) {
    if (!std::ranges::all_of(site->addresses, is_loopback, &ProbeAddress::ip)) continue;
    return fmt::format(
        "{}. Only IPv4 is supported, and {} has no such address besides loopback, or none that "
        "LATECOMER_INTERFACE allows",
        who, site->host);
  }
  if (edge.results.empty()) return who;
  const auto progress = [](const ProbeResult& result) {
    return std::tuple(result.tcp >= Tcp::kStalled ? result.tcp : Tcp::kSilent, result.udp_answered,
                      result.tcp != Tcp::kUnroutable);
  };
  const size_t best = std::ranges::max_element(edge.results, {}, progress) - edge.results.begin();
  const ProbeAddress& address = to.addresses[best % edge.columns];
  return fmt::format("{}. From {} to {}, {}", who,
                     ip_to_string(from.addresses[best / edge.columns].ip), ip_to_string(address.ip),
                     describe(edge.results[best], address));
}

AddressChoice choose_among_working(const std::vector<Site>& sites) {
  const Graph graph(sites);
  std::vector<std::vector<size_t>> options;
  for (size_t address = 0; address < sites[0].addresses.size(); ++address)
    options.push_back(graph.choose_after(address));
  const auto flaws = [&](const std::vector<size_t>& chosen) {
    return std::pair(graph.fatal_edge(chosen) != nullptr, graph.broken_edges(chosen));
  };
  const std::vector<size_t>& best = *std::ranges::min_element(options, {}, flaws);
  const Edge* fatal = graph.fatal_edge(best);
  return {best, graph.broken_edges(best) == 0, fatal ? describe(*fatal, sites) : ""};
}

}  // namespace

std::vector<size_t> targets_of(size_t site, size_t site_count) {
  std::vector<size_t> targets;
  for (const size_t distance : {size_t{1}, site_count - 1, site_count / 2}) {
    const size_t target = (site + distance) % site_count;
    if (target != site && std::ranges::count(targets, target) == 0) targets.push_back(target);
  }
  return targets;
}

AddressChoice choose_addresses(const std::vector<Site>& sites) {
  AddressChoice strict = choose_among_working(sites);
  if (strict.obstacle.empty()) return strict;
  std::vector<Site> pardoned = sites;
  for (Site& site : pardoned) {
    for (ProbeResult& result : site.results) {
      if (result.tcp == Tcp::kShortOnly) result.tcp = Tcp::kAnswered;
    }
  }
  AddressChoice lenient = choose_among_working(pardoned);
  lenient.is_flawless = false;
  if (lenient.obstacle.empty()) lenient.warning = strict.obstacle;
  return lenient;
}

}  // namespace lc::bootstrap
