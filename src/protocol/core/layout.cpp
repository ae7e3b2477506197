#include "protocol/core/layout.hpp"

#include <array>
#include <numeric>
#include <unordered_map>

#include "base/check.hpp"

namespace lc::protocol {

namespace {

// Numbers keys in the order in which they first come.
class Numbering {
 public:
  uint32_t of(uint32_t key) { return numbers_.try_emplace(key, numbers_.size()).first->second; }

 private:
  std::unordered_map<uint32_t, uint32_t> numbers_;
};

std::vector<NodeId> number_nodes(std::span<const uint32_t> label_of_rank,
                                 std::span<const Switches> switches) {
  Numbering pods;
  Numbering leaves;
  Numbering nodes;
  std::vector<std::array<uint32_t, 3>> paths;
  std::vector<NodeId> node_of;
  for (const uint32_t label : label_of_rank) {
    if (node_of.emplace_back(nodes.of(label)) < paths.size()) continue;
    const Switches own = switches.empty() ? Switches{} : switches[label];
    paths.push_back({pods.of(own.pod), leaves.of(own.leaf), node_of.back()});
  }
  std::ranges::sort(paths);
  std::vector<NodeId> sorted(paths.size());
  for (NodeId node = 0; node < paths.size(); ++node) sorted[paths[node].back()] = node;
  for (NodeId& node : node_of) node = sorted[node];
  return node_of;
}

}  // namespace

Layout::Layout(std::span<const uint32_t> label_of_rank, std::span<const Switches> switches)
    : node_of_(number_nodes(label_of_rank, switches)) {
  LC_CHECK(!label_of_rank.empty());
  members_.resize(rank_count());
  std::iota(members_.begin(), members_.end(), 0);
  std::ranges::stable_sort(members_, {}, [&](Rank rank) { return node_of_[rank]; });

  first_member_.assign(node_of_[members_.back()] + 2, 0);
  for (const NodeId node : node_of_) ++first_member_[node + 1];
  fewest_ranks_ = *std::min_element(first_member_.begin() + 1, first_member_.end());
  std::partial_sum(first_member_.begin(), first_member_.end(), first_member_.begin());

  const uint32_t witness_count = std::min(kMostWitnesses, node_count());
  for (uint32_t i = 0; i < witness_count; ++i)
    witnesses_.push_back(i * node_count() / witness_count);
  // With no common divisor, no rack has all three if the nodes are numbered across the racks in
  // turn.
  if (node_count() > kMostSeats) witnesses_[2] = 2 * witnesses_[1] + 1;
}

uint32_t Layout::local_index(Rank rank) const {
  const auto neighbours = ranks_on(node_of(rank));
  return std::ranges::lower_bound(neighbours, rank) - neighbours.begin();
}

NodeRange Layout::nodes_of(Rank first, Rank last) const {
  const auto [low, high] = std::minmax_element(&node_of_[first], &node_of_[last] + 1);
  return {*low, *high + 1};
}

bool Layout::is_witness(NodeId node) const {
  return std::ranges::find(witnesses_, node) != witnesses_.end();
}

}  // namespace lc::protocol
