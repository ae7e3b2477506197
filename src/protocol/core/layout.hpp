#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/switches.hpp"
#include "base/types.hpp"

namespace lc::protocol {

// The half-open range of nodes [first, end).
struct NodeRange {
  NodeId first = 0;
  NodeId end = 0;

  uint32_t size() const { return end - first; }
  bool contains(NodeId node) const { return first <= node && node < end; }
  NodeRange operator&(NodeRange other) const {
    const NodeId low = std::max(first, other.first);
    return {low, std::max(low, std::min(end, other.end))};
  }
};

// Which ranks of a communicator share a node. Schedules group consecutive nodes, so the nodes
// of a leaf switch are numbered together, and the leaves of a pod. Pods, leaves and nodes each come
// in order of their lowest rank, so rank 0 is on node 0. See journal/scattered-nodes.md.
class Layout {
 public:
  static constexpr uint32_t kMostWitnesses = 3;
  // Up to this many nodes, all have a seat in a recovery's committee.
  static constexpr uint32_t kMostSeats = 27;

  // Ranks with equal labels share a node. `switches` are by label, if there are any.
  explicit Layout(std::span<const uint32_t> label_of_rank, std::span<const Switches> switches = {});

  uint32_t rank_count() const { return node_of_.size(); }
  uint32_t node_count() const { return first_member_.size() - 1; }
  NodeRange all_nodes() const { return {0, node_count()}; }
  NodeId node_of(Rank rank) const { return node_of_[rank]; }
  // Ascending.
  std::span<const Rank> ranks_on(NodeId node) const {
    return std::span(members_).subspan(first_member_[node], ranks_in({node, node + 1}));
  }
  uint32_t ranks_in(NodeRange nodes) const {
    return first_member_[nodes.end] - first_member_[nodes.first];
  }
  // On any node.
  uint32_t fewest_ranks() const { return fewest_ranks_; }
  // The position of `rank` in ranks_on its node.
  uint32_t local_index(Rank rank) const;
  // The smallest range that holds the nodes of ranks `first` to `last` inclusive.
  NodeRange nodes_of(Rank first, Rank last) const;

  // The nodes whose votes make a commit: up to three, spread over the job.
  std::span<const NodeId> witnesses() const { return witnesses_; }
  bool is_witness(NodeId node) const;

 private:
  std::vector<NodeId> node_of_;
  std::vector<Rank> members_;           // Node by node.
  std::vector<uint32_t> first_member_;  // Into members_, by node, with one more at the end.
  std::vector<NodeId> witnesses_;
  uint32_t fewest_ranks_ = 0;
};

}  // namespace lc::protocol
