#include "protocol/recovery/membership.hpp"

namespace lc::protocol::recovery {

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

std::vector<NodeId> Membership::relays_to(NodeId peer) const {
  std::vector<NodeId> relays = overlay().relays(node(), peer);
  if (job_nodes.empty()) return relays;
  const Overlay job(job_node_count, max_seats);
  const std::vector<NodeId> own = job.links(job_nodes[node()]);
  if (std::ranges::binary_search(own, job_nodes[peer])) return relays;
  std::vector<NodeId> open;
  for (const NodeId link : job.links(job_nodes[peer])) {
    const auto found = std::ranges::find(job_nodes, link);
    if (found != job_nodes.end() && std::ranges::binary_search(own, link))
      open.push_back(found - job_nodes.begin());
  }
  // Every other probe goes that way, since a few must be able to get lost.
  if (open.empty()) return relays;
  std::vector<NodeId> both;
  for (size_t i = 0; i < std::max(relays.size(), open.size()); ++i)
    both.insert(both.end(), {open[i % open.size()], relays[i % relays.size()]});
  return both;
}

std::optional<Rank> Membership::rank_of(JobRank process) const {
  if (process < members.size() && members[process] == process) return process;
  const auto found = std::ranges::find(members, process);
  return found == members.end() ? std::nullopt : std::optional<Rank>(found - members.begin());
}

}  // namespace lc::protocol::recovery
