#include "protocol/core/layout.hpp"

#include <numeric>
#include <unordered_map>

#include "base/check.hpp"

namespace lc::protocol {

Layout::Layout(std::span<const uint32_t> label_of_rank) {
  LC_CHECK(!label_of_rank.empty());
  std::unordered_map<uint32_t, NodeId> node_of_label;
  for (const uint32_t label : label_of_rank) {
    node_of_.push_back(node_of_label.try_emplace(label, node_of_label.size()).first->second);
  }
  members_.resize(rank_count());
  std::iota(members_.begin(), members_.end(), 0);
  std::ranges::stable_sort(members_, {}, [&](Rank rank) { return node_of_[rank]; });

  first_member_.assign(node_of_label.size() + 1, 0);
  for (const NodeId node : node_of_) ++first_member_[node + 1];
  fewest_ranks_ = *std::min_element(first_member_.begin() + 1, first_member_.end());
  std::partial_sum(first_member_.begin(), first_member_.end(), first_member_.begin());

  const uint32_t witness_count = std::min(kMostWitnesses, node_count());
  for (uint32_t i = 0; i < witness_count; ++i)
    witnesses_.push_back(i * node_count() / witness_count);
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
