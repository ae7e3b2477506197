#pragma once

// Nodes, nested in groups of neighbours. Level 0 has a group for each node, and each group of a
// higher level is a run of groups of the level below, its *children*. The runs of one level differ
// in length by one at most, so any node count fits. The top level has one group.

#include "base/inplace_vector.hpp"
#include "protocol/core/layout.hpp"

namespace lc::protocol {

struct NodeGroup {
  uint32_t level;
  uint32_t index;

  bool operator==(const NodeGroup&) const = default;
};

class Hierarchy {
 public:
  static constexpr size_t kMostLevels = 23;

  // Groups of level 1 have up to `first_radix` children, and those above up to `upper_radix`.
  Hierarchy(uint32_t node_count, uint32_t first_radix, uint32_t upper_radix);

  // The smallest radix that reaches `count` in as few levels as `limit` does.
  static uint32_t even_radix(uint32_t count, uint32_t limit);

  NodeGroup top() const { return {static_cast<uint32_t>(levels_.size() - 1), 0}; }
  NodeGroup parent(NodeGroup group) const {
    const uint64_t scaled = (group.index + uint64_t{1}) * levels_[group.level].parents_each;
    return {group.level + 1, static_cast<uint32_t>((scaled - 1) >> kFractionBits)};
  }
  uint32_t child_count(NodeGroup group) const {
    return child({group.level, group.index + 1}, 0).index - child(group, 0).index;
  }
  NodeGroup child(NodeGroup group, uint32_t position) const {
    const uint32_t first = group.index * levels_[group.level].children_each >> kFractionBits;
    return {group.level - 1, first + position};
  }
  // Which child of its parent `group` is.
  uint32_t position(NodeGroup group) const { return group.index - child(parent(group), 0).index; }
  // The most children that a group of this level has.
  uint32_t radix(uint32_t level) const;
  NodeRange nodes(NodeGroup group) const {
    NodeGroup next{group.level, group.index + 1};
    while (group.level > 0) {
      group = child(group, 0);
      next = child(next, 0);
    }
    return {group.index, next.index};
  }

 private:
  // Routing one piece takes dozens of steps up and down, so those multiply by fixed-point ratios
  // instead of dividing. That is exact for up to 2 ^ (kFractionBits / 2) nodes.
  static constexpr int kFractionBits = 42;

  struct Level {
    uint32_t groups;
    uint64_t children_each = 0;  // Rounded up.
    uint64_t parents_each = 0;   // Rounded down.
  };

  void add_level(uint32_t groups);

  InplaceVector<Level, kMostLevels> levels_;
};

}  // namespace lc::protocol
