#pragma once

#include "base/fingerprint.hpp"
#include "shm/comm_info.hpp"
#include "shm/comm_memory.hpp"

namespace lc::runtime {

class Process;

// What never changes about a communicator, as one of its processes sees it.
struct Group {
  shm::CommInfo info;
  std::vector<JobRank> members;  // By rank.
  std::shared_ptr<shm::CommMemory> memory;
  // By the shrinks that have led to it, or to one of the same ranks that it was made from.
  std::vector<JobRank> left_out;

  CommId id() const { return info.id; }
  enum class Child : uint64_t { kStripe, kSplit, kCreate };
  // `which` tells the child from all others of its kind.
  CommId id_of(Child kind, std::integral auto... which) const {
    return fingerprint_of(id(), static_cast<uint64_t>(kind), which...);
  }
  const protocol::Layout& layout() const { return *info.layout; }
  JobRank engine_of(NodeId node, uint32_t number = 0) const {
    const std::span<const Rank> ranks = layout().ranks_on(node);
    return members[ranks[engine::host_of(number, ranks.size())]];
  }
  uint32_t local_index() const { return layout().local_index(info.rank); }
  // Of pieces. Otherwise only a node's engines do, and the other ranks only their own parcels.
  bool all_ranks_send() const { return info.scripted.long_sums; }
  bool runs_engine() const {
    return !info.single_node() && (all_ranks_send() || local_index() < info.engines);
  }
  // The local ranks that have not entered `seq`, which must not be over.
  std::vector<Rank> absent_ranks(Seq seq) const {
    std::vector<Rank> ranks = memory->absent(seq);
    for (Rank& rank : ranks) rank = info.local_ranks()[rank];
    return ranks;
  }
};

// Maps the node's memory, at `place`. `members` include this process. It goes on from
// `predecessor`, if there is one, which has them all.
std::shared_ptr<const Group> make_group(const Process& process, CommId id,
                                        std::vector<JobRank> members, shm::CommMemory::Place place,
                                        protocol::Algorithm algorithm, const Group* predecessor);

}  // namespace lc::runtime
