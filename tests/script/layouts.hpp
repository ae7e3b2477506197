#pragma once

#include <numeric>
#include <random>

#include "protocol/core/operation.hpp"

namespace lc::script {

inline protocol::Layout layout_of(const std::vector<uint32_t>& ranks_by_node) {
  std::vector<uint32_t> labels;
  for (NodeId node = 0; node < ranks_by_node.size(); ++node)
    labels.insert(labels.end(), ranks_by_node[node], node);
  return protocol::Layout(labels);
}

inline protocol::Layout ragged_layout(uint32_t nodes, uint32_t most_ranks, std::mt19937& random) {
  std::vector<uint32_t> ranks(nodes);
  for (uint32_t& each : ranks) each = 1 + random() % most_ranks;
  return layout_of(ranks);
}

// Of doubles. It is short if `piece_elements` is zero.
inline protocol::Operation sum_of(uint32_t count, uint32_t piece_elements = 0,
                                  uint16_t row_nodes = 2, uint8_t upper_radix = 2) {
  return {
      .call = {count, 0, protocol::Kind::kAllreduce, LC_FLOAT64, LC_SUM},
      .count = count,
      .plan = {
          .piece_elements = piece_elements, .row_nodes = row_nodes, .upper_radix = upper_radix}};
}

}  // namespace lc::script
