#pragma once

// Nodes, nested in groups of neighbours. Level 0 has a group for each node, and each group of a
// higher level is a run of groups of the level below, its *children*. The runs of one level differ
// in length by one at most, so any node count fits. The top level has one group.

#include <vector>

#include "protocol/core/layout.hpp"

namespace lc::protocol {

struct NodeGroup {
  uint32_t level;
  uint32_t index;

  bool operator==(const NodeGroup&) const = default;
};

class Hierarchy {
 public:
  // Groups of level 1 have up to `first_radix` children, and those above up to `upper_radix`.
  Hierarchy(uint32_t node_count, uint32_t first_radix, uint32_t upper_radix);

  // The smallest radix that reaches `count` in as few levels as `limit` does.
  static uint32_t even_radix(uint32_t count, uint32_t limit);

  NodeGroup top() const { return {static_cast<uint32_t>(group_counts_.size() - 1), 0}; }
  NodeGroup parent(NodeGroup group) const;
  uint32_t child_count(NodeGroup group) const;
  NodeGroup child(NodeGroup group, uint32_t position) const;
  // Which child of its parent `group` is.
  uint32_t position(NodeGroup group) const { return group.index - child(parent(group), 0).index; }
  // The most children that a group of this level has.
  uint32_t radix(uint32_t level) const;
  NodeRange nodes(NodeGroup group) const;

 private:
  std::vector<uint32_t> group_counts_;  // By level.
};

}  // namespace lc::protocol
