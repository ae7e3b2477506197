#include "runtime/group.hpp"

#include "net/body_key.hpp"
#include "runtime/process.hpp"
#include "script/agreement_script.hpp"

namespace lc::runtime {

std::shared_ptr<const Group> make_group(const Process& process, CommId id,
                                        std::vector<JobRank> members, shm::CommMemory::Place place,
                                        protocol::Algorithm algorithm, uint64_t branch) {
  const bootstrap::Roster& roster = process.roster();
  std::vector<uint32_t> nodes;
  nodes.reserve(members.size());
  for (const JobRank member : members) nodes.push_back(roster.node_of[member]);
  const Rank rank = std::ranges::find(members, roster.self) - members.begin();
  const auto layout = std::make_shared<protocol::Layout>(nodes, roster.switches);
  protocol::Tuning tuning = process.tuning();
  tuning.scripted = tuning.scripted.on(*layout, algorithm);
  const shm::CommInfo info{id,
                           layout,
                           rank,
                           algorithm,
                           protocol::engine_count(*layout, tuning),
                           process.core_budget().ranks_to_a_core,
                           tuning.scripted};

  std::vector<std::shared_ptr<shm::LocalProcess>> local_processes;
  for (const Rank local : info.local_ranks())
    local_processes.push_back(process.local_process(members[local]));
  const size_t recovery_bytes = Watchdog::shared_bytes(local_processes.size(), members.size());
  const uint32_t forced_radix = process.tuning().tree_radix;
  const uint32_t radix = forced_radix != 0 ? forced_radix : script::usual_radix(*layout);
  std::shared_ptr<const script::Script> agreement;
  if (info.scripted.any())
    agreement =
        std::make_shared<script::Script>(script::agreement_script(*layout, info.node(), radix));
  auto memory = std::make_shared<shm::CommMemory>(std::move(place), std::move(local_processes),
                                                  recovery_bytes, net::body_key_of(roster.key),
                                                  agreement ? agreement->rows().size() : 0);
  memory->ledger().mechanisms().disable(process.tuning().disabled);
  return std::make_shared<Group>(
      Group{info, std::move(members), std::move(memory), std::move(agreement), radix, branch});
}

}  // namespace lc::runtime
