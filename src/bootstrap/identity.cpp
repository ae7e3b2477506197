#include "bootstrap/identity.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <fstream>
#include <unordered_map>
#include <unordered_set>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "bootstrap/interface.hpp"
#include "bootstrap/topology.hpp"
#include "net/auth.hpp"

namespace lc::bootstrap {
namespace {

uint64_t digest(std::string_view text) {
  const net::Mac hash = net::compute_mac({}, "identity", {std::as_bytes(std::span(text))});
  return WireReader(hash).get<uint64_t>();
}

std::string boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

// Machines that were restored from one snapshot share a boot id, so the name counts too.
std::string machine() { return boot_id() + " " + host_name(); }

// Such machines differ in these as well, or they could not reach each other.
std::string addresses() try {
  std::string all;
  for (const Interface& interface : list_interfaces()) all += ip_to_string(interface.ip) + " ";
  return all;
} catch (const Error&) {
  return host_name();  // The choice of an address reports it, when the other ranks can be told.
}

// A container may have a host name of its own.
bool are_containers_side_by_side(const Identity& one, const Identity& other) {
  return one.unnamed == other.unnamed && one.container != other.container;
}

void disregard_containers_names(std::span<Identity> ranks) {
  std::unordered_map<uint64_t, const Identity*> firsts;
  for (Identity& own : ranks) {
    const Identity& first = *firsts.try_emplace(own.unnamed, &own).first->second;
    if (!are_containers_side_by_side(first, own)) continue;
    own.wish = first.wish;
    own.network = first.network;
  }
}

uint64_t namespace_id(const std::string& kind) {
  struct stat status {};
  ::stat(("/proc/thread-self/ns/" + kind).c_str(), &status);
  return status.st_ino;
}

// As the enclosing user namespace knows it. Without a mapping, or as the id that all without one
// have, it cannot be told from a stranger's in any other namespace.
std::string outer_id(const std::string& kind, uint64_t id) {
  constexpr uint64_t kOverflowId = 65534;
  std::ifstream map("/proc/thread-self/" + kind + "_map");
  for (uint64_t inner = 0, outer = 0, count = 0; map >> inner >> outer >> count;) {
    if (id != kOverflowId && id - inner < count) return std::to_string(outer + id - inner);
  }
  return fmt::format("{} in {}", id, namespace_id("user"));
}

// The kernel shows a process's descriptors to those with the same credentials, unless it has
// changed its own (a set-uid program, say): then it must be a node by itself.
std::string access_group() {
  const bool open_to_peers =
      ::prctl(PR_GET_DUMPABLE) == 1 && ::access("/proc/thread-self/fd", R_OK) == 0;
  if (!open_to_peers) return fmt::format("process {} in {}", ::getpid(), namespace_id("pid"));
  return outer_id("uid", ::geteuid()) + " " + outer_id("gid", ::getegid());
}

}  // namespace

Identity own_identity(const Settings& settings) {
  const std::string network = fmt::format("{} {}", machine(), namespace_id("net"));
  return {.wish = digest(settings.node.empty() ? network : machine() + " named " + settings.node),
          .access = digest(access_group()),
          .container = mix(namespace_id("user"), namespace_id("pid")),
          .network = digest(network),
          .unnamed = digest(fmt::format("{} {} {}named {}", boot_id(), namespace_id("net"),
                                        addresses(), settings.node)),
          .switches = own_switches(settings, host_name())};
}

bool share_loopback(const Identity& one, const Identity& other) {
  return one.network == other.network || are_containers_side_by_side(one, other);
}

// Between containers, files go through sockets whose names belong to a network namespace.
Nodes find_nodes(std::vector<Identity> ranks) {
  disregard_containers_names(ranks);
  std::unordered_map<uint64_t, JobRank> first_with_wish;
  std::unordered_set<uint64_t> wishes_across_networks;
  for (JobRank rank = 0; rank < ranks.size(); ++rank) {
    const JobRank first = first_with_wish.try_emplace(ranks[rank].wish, rank).first->second;
    if (ranks[first].network != ranks[rank].network)
      wishes_across_networks.insert(ranks[rank].wish);
  }
  Nodes nodes;
  std::unordered_map<uint64_t, uint32_t> numbers;
  for (const Identity& own : ranks) {
    const uint64_t key =
        mix(own.wish, own.access, wishes_across_networks.contains(own.wish) ? own.container : 0);
    nodes.node_of.push_back(numbers.try_emplace(key, numbers.size()).first->second);
    const JobRank first = first_with_wish[own.wish];
    if (!nodes.kept_apart && nodes.node_of[first] != nodes.node_of.back())
      nodes.kept_apart.emplace(first, nodes.node_of.size() - 1);
  }
  return nodes;
}

std::string host_name() {
  utsname names{};
  ::uname(&names);
  return names.nodename;
}

}  // namespace lc::bootstrap
