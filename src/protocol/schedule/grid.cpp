#include "protocol/schedule/grid.hpp"

namespace lc::protocol {

Grid::Grid(uint32_t node_count, const Plan& plan)
    : hierarchy_(node_count, plan.row_nodes, plan.upper_radix), place_values_{0, 1} {
  for (uint32_t level = 1; level < hierarchy_.top().level; ++level) {
    place_values_.push_back(place_values_.back() * hierarchy_.radix(level));
  }
}

uint32_t Grid::owning_child(NodeGroup group, uint32_t piece) const {
  // Adding the lower digits spreads the roots even when there are fewer pieces than nodes.
  const uint32_t place = place_values_[group.level];
  return (piece / place + piece % place) % hierarchy_.child_count(group);
}

NodeId Grid::owner(NodeGroup group, uint32_t piece) const {
  while (group.level > 0) group = hierarchy_.child(group, owning_child(group, piece));
  return group.index;
}

NodeGroup Grid::subtree(NodeId node, uint32_t piece) const {
  if (owner(row_of(node), piece) != node) return {0, node};
  NodeGroup group = row_of(node);
  while (group != hierarchy_.top()) {
    const NodeGroup parent = hierarchy_.parent(group);
    if (hierarchy_.child(parent, owning_child(parent, piece)) != group) break;
    group = parent;
  }
  return group;
}

std::vector<Grid::Branch> Grid::branches(NodeId node, uint32_t piece) const {
  std::vector<Branch> branches;
  append_branches(node, piece, branches);
  return branches;
}

void Grid::append_branches(NodeId node, uint32_t piece, std::vector<Branch>& branches) const {
  const NodeGroup largest = subtree(node, piece);
  const auto add = [&](NodeGroup group) { branches.push_back({owner(group, piece), group}); };
  if (largest != hierarchy_.top()) add(hierarchy_.parent(largest));
  for (NodeGroup own{0, node}; own != largest; own = hierarchy_.parent(own)) {
    const NodeGroup group = hierarchy_.parent(own);
    for (uint32_t position = 0; position < hierarchy_.child_count(group); ++position) {
      if (hierarchy_.child(group, position) != own) add(hierarchy_.child(group, position));
    }
  }
}

PieceOrder::PieceOrder(const Operation& operation, uint32_t node_count, NodeId node,
                       Algorithm algorithm)
    : piece_count_(operation.piece_count()) {
  if (piece_count_ == 1 || node_count == 1 || operation.is_butterfly()) return;
  if (const Routing* routing = algorithm.routing_of(operation.call)) {
    flip_ = routing->order_mask(node_count, piece_count_, node);
    return;
  }
  const Hierarchy hierarchy(node_count, operation.plan.row_nodes, operation.plan.upper_radix);
  row_nodes_ = hierarchy.child_count(hierarchy.parent({0, node}));
  shift_ = hierarchy.position({0, node}) + 1;
}

}  // namespace lc::protocol
