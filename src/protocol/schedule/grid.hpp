#pragma once

// Which node is responsible for which piece. Every group of nodes has one *owner* for each piece,
// who is also the owner in one of the group's children. A group of level 1 is a *row*, and the
// owner in the top group is the piece's *root*. The digits of the piece's number choose the child
// at each level, so the work is spread evenly and a node talks only to its row and to its own place
// in other rows.

#include "protocol/core/algorithm.hpp"
#include "protocol/core/hierarchy.hpp"

namespace lc::protocol {

class Grid {
 public:
  Grid(uint32_t node_count, const Plan& plan);

  const Hierarchy& hierarchy() const { return hierarchy_; }
  NodeGroup row_of(NodeId node) const { return hierarchy_.parent({0, node}); }
  NodeId owner(NodeGroup group, uint32_t piece) const;
  NodeId root(uint32_t piece) const { return owner(hierarchy_.top(), piece); }
  // The largest group in which `node` owns `piece`: of level 0 if it is not even its row's owner.
  NodeGroup subtree(NodeId node, uint32_t piece) const;

  // A neighbour in a piece's tree, and the group of which it is the owner.
  struct Branch {
    NodeId node;
    NodeGroup group;
  };
  // The parent first, unless `node` is the root, and then the children.
  std::vector<Branch> branches(NodeId node, uint32_t piece) const;
  // The same, for a caller that must not allocate.
  void append_branches(NodeId node, uint32_t piece, std::vector<Branch>& branches) const;

 private:
  uint32_t owning_child(NodeGroup group, uint32_t piece) const;

  Hierarchy hierarchy_;
  InplaceVector<uint32_t, Hierarchy::kMostLevels> place_values_;  // Of each level's digit.
};

// The order in which a node prepares and sends its pieces. Each *round* has one piece for every
// owner in the row. Nodes start their rounds at different owners, or all would send to one at once.
class PieceOrder {
 public:
  PieceOrder() = default;
  PieceOrder(const Operation& operation, uint32_t node_count, NodeId node,
             Algorithm algorithm = Algorithm::kLatecomer);

  uint32_t piece_at(uint32_t position) const {
    if (flip_ != 0) return (position ^ flip_) < piece_count_ ? position ^ flip_ : position;
    const uint32_t start = position - position % row_nodes_;
    const uint32_t length = std::min(row_nodes_, piece_count_ - start);
    return start + (position - start + shift_) % length;
  }
  uint32_t position_of(uint32_t piece) const {
    if (flip_ != 0) return piece_at(piece);
    const uint32_t start = piece - piece % row_nodes_;
    const uint32_t length = std::min(row_nodes_, piece_count_ - start);
    return start + (piece - start + length - shift_ % length) % length;
  }

 private:
  uint32_t piece_count_ = 1;
  uint32_t row_nodes_ = 1;
  uint32_t shift_ = 0;
  uint32_t flip_ = 0;  // The bits in which a piece differs from its position, if both exist.
};

}  // namespace lc::protocol
