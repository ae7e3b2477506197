#pragma once

// How processes that know only one address become a tree.
//
// The *members* are the launchers of a job or, where there are none, its ranks. Member 0, the
// *host*, listens at the address. Each other member calls it and sends a Join. When all are there,
// the host numbers the ranks and nodes, and its Welcome tells each member where its parent listens.
// The members attach to their parents, tell the host so, and hang up on it. Its port then closes.
// Whatever is large travels down the tree afterwards, so nobody sends it more than kFanout times.

#include "base/settings.hpp"
#include "bootstrap/dial.hpp"
#include "bootstrap/kept_port.hpp"
#include "bootstrap/vigil.hpp"

namespace lc::bootstrap {

inline constexpr uint32_t kFanout = 16;

// How long one who has sent GiveUp waits to be told who is missing.
inline constexpr Duration kAnswerTimeout = std::chrono::seconds(3);

struct Rendezvous {
  HostPort address;
  const char* noun = "rank";  // What messages call a member.
  uint32_t member = 0;
  uint32_t members = 1;
  uint32_t ranks = 1;  // That this member stands for,
  uint32_t nodes = 1;  // and the nodes that they make up, as `ranks_on_node` divides them.
  JobName name;
  // If set, where a rejoin looks for the host: a new one need not have the old address.
  std::function<net::Endpoint()> moved_to;
  bool has_spares = false;
};

// Whether some members have connections to make besides that to the host.
constexpr bool is_deep(const Rendezvous& rendezvous) { return rendezvous.members > kFanout + 1; }

// One member's connections.
struct Tree {
  std::optional<Link> parent;
  std::vector<Link> children;
  std::optional<Vigil> vigil;  // From `form_tree`, whose links are all lasting.
};

struct JoinResult {
  Welcome welcome;
  Tree tree;
  KeptPort port;  // From `form_tree`, for the host.
};

// Throws LC_ERR_STARTUP, on every member that can be told, if the members disagree, if one is lost
// or if some have not come by the start-up timeout. A lone member opens no socket.
JoinResult form_tree(const Rendezvous& rendezvous, const Settings& settings);

// The steps of that which a RejoinRendezvous shares.
Join join_of(const Rendezvous& rendezvous);
// Nothing unless the member is a host that others will call.
KeptPort take_hosts_port(const Rendezvous& rendezvous);
// A lone member needs no secret.
net::JobKey rendezvous_key(const Rendezvous& rendezvous, const Settings& settings);
// Nothing if the member has no children.
Fd listen_for_children(const Rendezvous& rendezvous, const Settings& settings);
// Connects a member other than the host to its parent and its children.
JoinResult attach_to_tree(const Rendezvous& rendezvous, Welcome welcome, Link host, Fd listening,
                          Duration time_limit);

// Divides ranks into blocks, of which the first ones may be larger by one.
constexpr uint32_t ranks_on_node(uint32_t ranks, uint32_t nodes, uint32_t node) {
  return ranks / nodes + (node < ranks % nodes ? 1 : 0);
}

}  // namespace lc::bootstrap
