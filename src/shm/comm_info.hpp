#pragma once

#include "engine/op_view.hpp"
#include "protocol/plan/scripted.hpp"
#include "protocol/schedule/schedule.hpp"

namespace lc::shm {

// One rank's place in one communicator.
struct CommInfo {
  CommId id = 0;
  std::shared_ptr<const protocol::Layout> layout;
  Rank rank = 0;
  protocol::Algorithm algorithm = protocol::Algorithm::kLatecomer;
  uint32_t engines = 1;
  int ranks_to_a_core = 1;  // Of the whole job, on this machine.
  protocol::Scripted scripted;

  NodeId node() const { return layout->node_of(rank); }
  std::span<const Rank> local_ranks() const { return layout->ranks_on(node()); }
  bool is_local(Rank other) const { return layout->node_of(other) == node(); }
  // A communicator on a single node has no engine: its ranks finish and commit by themselves.
  bool single_node() const { return layout->node_count() == 1; }
  // Whether the node has several ranks, and fewer cores.
  bool is_crowded() const { return ranks_to_a_core > 1 && local_ranks().size() > 1; }

  // How many of the node's engines are at work on it.
  uint32_t engines_for(const protocol::Operation& operation) const {
    return protocol::is_divided(operation, engines) ? engines : 1;
  }

  // Whether a SmallExchange carries the small operations.
  bool exchanges_small_values() const {
    return single_node() && layout->rank_count() <= protocol::kMostRanksDecidingAlone;
  }

  // Whether the result comes in pieces to the results area, rather than through the ledger.
  bool is_scheduled(const protocol::Operation& operation) const {
    return engine::is_scheduled(*layout, algorithm, operation);
  }
  sum::Reduction reduction(const protocol::Call& call) const {
    sum::Reduction plain_or_exact = call.reduction();
    plain_or_exact.exact = is_agreed(algorithm) || call.kind != protocol::Kind::kAllreduce;
    plain_or_exact.ranks = layout->rank_count();
    return plain_or_exact;
  }
};

}  // namespace lc::shm
