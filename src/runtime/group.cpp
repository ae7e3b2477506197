#include "runtime/group.hpp"

#include "runtime/process.hpp"

namespace lc::runtime {

std::shared_ptr<const Group> make_group(const Process& process, CommId id,
                                        std::vector<JobRank> members, node::CommMemory::Place place,
                                        protocol::Algorithm algorithm) {
  const bootstrap::Roster& roster = process.roster();
  std::vector<uint32_t> nodes;
  nodes.reserve(members.size());
  for (const JobRank member : members) nodes.push_back(roster.node_of[member]);
  const Rank rank = std::ranges::find(members, roster.self) - members.begin();
  const node::Membership membership{id, std::make_shared<protocol::Layout>(nodes), rank, algorithm};

  std::vector<std::shared_ptr<node::Neighbour>> neighbours;
  for (const Rank local : membership.local_ranks())
    neighbours.push_back(process.neighbour(members[local]));
  const size_t recovery_bytes = Watchdog::shared_bytes(neighbours.size(), members.size());
  auto memory =
      std::make_shared<node::CommMemory>(std::move(place), std::move(neighbours), recovery_bytes);
  return std::make_shared<Group>(Group{membership, std::move(members), std::move(memory)});
}

}  // namespace lc::runtime
