#pragma once

#include "shm/comm_memory.hpp"
#include "shm/membership.hpp"

namespace lc::runtime {

class Process;

// What never changes about a communicator, as one of its processes sees it.
struct Group {
  node::Membership membership;
  std::vector<JobRank> members;  // By rank.
  std::shared_ptr<node::CommMemory> memory;

  CommId id() const { return membership.id; }
  const protocol::Layout& layout() const { return *membership.layout; }
  JobRank engine_of(NodeId node) const { return members[layout().ranks_on(node).front()]; }
  bool runs_engine() const {
    return !membership.single_node() && membership.local_ranks().front() == membership.rank;
  }
  // The local ranks that have not entered `seq`, which must not be over.
  std::vector<Rank> absent_ranks(Seq seq) const {
    std::vector<Rank> ranks = memory->absent(seq);
    for (Rank& rank : ranks) rank = membership.local_ranks()[rank];
    return ranks;
  }
};

// Maps the node's memory, at `place`. `members` include this process.
std::shared_ptr<const Group> make_group(const Process& process, CommId id,
                                        std::vector<JobRank> members, node::CommMemory::Place place,
                                        protocol::Algorithm algorithm);

}  // namespace lc::runtime
