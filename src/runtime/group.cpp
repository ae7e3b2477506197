#include "runtime/group.hpp"

#include "net/body_key.hpp"
#include "runtime/process.hpp"
#include "script/agreement_script.hpp"

namespace lc::runtime {

std::shared_ptr<const Group> make_group(const Process& process, CommId id,
                                        std::vector<JobRank> members, shm::CommMemory::Place place,
                                        protocol::Algorithm algorithm, const Group* predecessor) {
  const bootstrap::Roster& roster = process.roster();
  std::vector<uint32_t> nodes;
  nodes.reserve(members.size());
  for (const JobRank member : members) nodes.push_back(roster.node_of[member]);
  const Rank rank = std::ranges::find(members, roster.self) - members.begin();
  const auto layout = std::make_shared<protocol::Layout>(nodes, roster.switches);
  const shm::CommInfo info{id,
                           layout,
                           rank,
                           algorithm,
                           protocol::engine_count(*layout, process.tuning()),
                           process.core_budget().ranks_to_a_core,
                           process.tuning().scripted.on(*layout, algorithm)};

  std::vector<std::shared_ptr<shm::LocalProcess>> local_processes;
  for (const Rank local : info.local_ranks())
    local_processes.push_back(process.local_process(members[local]));
  const size_t recovery_bytes = Watchdog::shared_bytes(local_processes.size(), members.size());
  const size_t rows = info.scripted.any() ? script::most_agreement_rows(*layout, info.node()) : 0;
  auto memory =
      std::make_shared<shm::CommMemory>(std::move(place), std::move(local_processes),
                                        recovery_bytes, net::body_key_of(roster.key), rows);
  memory->ledger().mechanisms().disable(process.tuning().disabled);
  bootstrap::RankSet left_out;
  if (predecessor != nullptr) {
    left_out = bootstrap::RankSet::of(predecessor->members);
    left_out.remove(bootstrap::RankSet::of(members));
    left_out.insert(left_out.end(), predecessor->left_out.begin(), predecessor->left_out.end());
  }
  return std::make_shared<Group>(Group{info, std::move(members), std::move(memory), left_out});
}

}  // namespace lc::runtime
