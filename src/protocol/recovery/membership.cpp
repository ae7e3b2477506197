#include "protocol/recovery/membership.hpp"

#include <map>

namespace lc::protocol::recovery {

namespace {

using Relays = Membership::Relays;

// A breadth-first search from the peer, along the whole job's links between members.
std::vector<Relays> shortest_open_routes(const Membership& member, NodeId peer) {
  const Overlay job(member.job_node_count, member.max_seats);
  std::map<uint32_t, NodeId> unreached;
  for (NodeId node = 0; node < member.job_nodes.size(); ++node) {
    if (node != peer) unreached[member.job_nodes[node]] = node;
  }
  std::vector<Relays> found;
  for (std::vector<Relays> routes(1); found.empty() && !routes.empty();) {
    for (const Relays& route : std::exchange(routes, {})) {
      for (const NodeId link : job.links(member.job_nodes[route.empty() ? peer : route.front()])) {
        if (link == member.job_nodes[member.node()]) {
          found.push_back(route);
        } else if (const auto next = unreached.extract(link)) {
          Relays& longer = routes.emplace_back(route);
          longer.insert(longer.begin(), next.mapped());
        }
      }
    }
  }
  return found;
}

}  // namespace

std::vector<Rank> Membership::senders_on(NodeId other) const {
  const std::span<const Rank> ranks = layout->ranks_on(other);
  if (!all_ranks_send) return {ranks.front()};
  std::vector<Rank> senders;
  for (size_t index = layout->local_index(self); index < ranks.size();
       index += local_ranks().size())
    senders.push_back(ranks[index]);
  return senders;
}

std::vector<Rank> Membership::partners_of(Rank local) const {
  std::vector<Rank> ranks;
  for (uint32_t ring = 0; ring < kHeartbeatRings; ++ring) {
    const auto rank_in_lane = [&](NodeId of) {
      return layout->ranks_on(of)[ring % layout->ranks_on(of).size()];
    };
    if (rank_in_lane(node()) != local) continue;
    for (const NodeId other : overlay().heartbeat_links(node(), ring)) {
      const Rank partner = rank_in_lane(other);
      if (std::ranges::find(ranks, partner) == ranks.end()) ranks.push_back(partner);
    }
  }
  return ranks;
}

std::vector<Relays> Membership::routes_to(NodeId peer) const {
  std::vector<Relays> usual;
  for (const NodeId relay : overlay().relays(node(), peer)) usual.push_back({relay});
  if (job_nodes.empty()) return usual;
  const std::vector<Relays> open = shortest_open_routes(*this, peer);
  if (open.empty() || open.front().empty()) return usual;
  // Every other probe goes that way, since a few must be able to get lost.
  std::vector<Relays> both;
  for (size_t i = 0; i < std::max(usual.size(), open.size()); ++i)
    both.insert(both.end(), {open[i % open.size()], usual[i % usual.size()]});
  return both;
}

std::optional<Rank> Membership::rank_of(JobRank process) const {
  if (process < members.size() && members[process] == process) return process;
  const auto found = std::ranges::find(members, process);
  return found == members.end() ? std::nullopt : std::optional<Rank>(found - members.begin());
}

}  // namespace lc::protocol::recovery
