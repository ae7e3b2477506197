#pragma once

// Who does an owner's work in one operation, as far as this node knows.
//
// A node's *share* is the pieces that the grid gives it, to sum and to distribute. It may *decline*
// that share (relief.hpp), and a plan's straggler always does. Each piece has an order of
// succession in each row: the owner, and then its *substitutes*. The work falls to the first of
// them that has not declined, and to the last if all have.
//
// Nodes need not agree on who has declined. A node is believed to have declined only if it has
// promised that, so a sender can err only by choosing a node too early in the order. That node
// passes the addend on to a later one. So all addends of a piece meet at the same node, and a node
// that receives one and has not declined knows that the work is its own.

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/schedule/grid.hpp"

namespace lc::protocol {

class Shares {
 public:
  Shares(const Grid& grid, const Operation& operation);

  // Forgets all that have declined but a straggler that the plan names.
  void restart() {
    if (std::exchange(claimed_, false)) straggler_.reset();
    declined_.resize(straggler_ ? 1 : 0);
  }
  // This node's own choice must be added before anything else happens in the operation.
  void add_declined(NodeId node);
  // That node has become the straggler, and declines all but the first so many pieces.
  void add_claim(NodeId node, uint32_t kept_pieces);
  // Its whole share.
  bool has_declined(NodeId node) const { return std::ranges::count(declined_, node) > 0; }
  bool has_declined(NodeId node, uint32_t piece) const {
    return has_declined(node) || (is_straggler(node) && piece >= kept_pieces_);
  }
  uint32_t declined_in(NodeRange nodes) const;
  bool is_straggler(NodeId node) const { return node == straggler_; }
  std::optional<NodeId> straggler() const { return straggler_; }
  bool has_claim() const { return claimed_; }

  // Where to send what is meant for the piece's owner in that group.
  NodeId acting_owner(NodeGroup group, uint32_t piece) const {
    return acting_for(grid_.owner(group, piece), piece);
  }
  NodeId acting_for(NodeId owner, uint32_t piece) const {
    return has_declined(owner, piece) ? successor(owner, piece) : owner;
  }
  // Who follows `node` in its row. That is `node` itself if it is the last.
  NodeId successor(NodeId node, uint32_t piece) const;
  // Numbers the pieces of a row owner by owner. Substitutes that are picked by this number share
  // the work evenly, also that of several owners.
  uint32_t turn(NodeRange row, uint32_t piece) const;

 private:
  uint64_t place_in_succession(NodeId node, NodeRange row, uint32_t piece) const;

  const Grid& grid_;
  uint32_t piece_count_;
  std::optional<NodeId> straggler_;
  bool claimed_ = false;  // Otherwise the plan has named it.
  uint32_t kept_pieces_ = 0;
  std::vector<NodeId> declined_;  // Few, and nearly always none.
};

}  // namespace lc::protocol
