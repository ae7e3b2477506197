#pragma once

#include <optional>

#include "protocol/layout.hpp"

namespace lc::protocol {

// One node's place in the tree that carries reports up and commits down. Each group of a Hierarchy
// is led by its first node. The top group has no leader: the witnesses take its place, and the
// leaders of its children are the *top leaders*.
struct CommitTree {
  CommitTree(const Layout& layout, NodeId self, uint32_t radix);

  uint32_t levels;
  std::optional<NodeId> leader;     // None for a top leader.
  std::vector<NodeId> followers;    // Those with the most followers of their own first.
  std::vector<NodeId> top_leaders;  // Filled in for a witness only.
};

}  // namespace lc::protocol
