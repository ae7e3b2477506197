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

std::optional<Rank> Membership::rank_of(JobRank process) const {
  if (process < members.size() && members[process] == process) return process;
  const auto found = std::ranges::find(members, process);
  return found == members.end() ? std::nullopt : std::optional<Rank>(found - members.begin());
}

}  // namespace lc::protocol::recovery
