#pragma once

// Nodes, nested in groups of neighbours. Level 0 has a group for each node, and each group of a
// higher level is a run of groups of the level below, its *children*. The runs of one level differ
// in length by one at most, so any node count fits. The top level has one group.

#include <vector>

#include "protocol/core/layout.hpp"

namespace lc::protocol {

struct Group {
  uint32_t level;
  uint32_t index;

  bool operator==(const Group&) const = default;
};

class Hierarchy {
 public:
  // Groups of level 1 have up to `first_radix` children, and those above up to `upper_radix`.
  Hierarchy(uint32_t node_count, uint32_t first_radix, uint32_t upper_radix);

  // The smallest radix that reaches `count` in as few levels as `limit` does.
  static uint32_t even_radix(uint32_t count, uint32_t limit);

  Group top() const { return {static_cast<uint32_t>(group_counts_.size() - 1), 0}; }
  Group parent(Group group) const;
  uint32_t child_count(Group group) const;
  Group child(Group group, uint32_t position) const;
  // Which child of its parent `group` is.
  uint32_t position(Group group) const { return group.index - child(parent(group), 0).index; }
  // The most children that a group of this level has.
  uint32_t radix(uint32_t level) const;
  NodeRange nodes(Group group) const;

 private:
  std::vector<uint32_t> group_counts_;  // By level.
};

}  // namespace lc::protocol
