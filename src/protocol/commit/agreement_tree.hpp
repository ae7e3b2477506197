#pragma once

// One node's place in the trees that carry reports up to the witnesses, and the commit down.
//
// A node can handle several messages in the time that one takes to arrive, so the fastest tree is
// lopsided in both directions: the child that is told first, and is heard last, has the largest
// subtree. This is the best tree of the LogP model if a hop takes as long as `radix` sends, which
// is also how many children a node has before it has any grandchildren. Each subtree is a range of
// nodes, so that the lowest hops stay within a switch.
//
// The witnesses divide all other nodes in this way, and so have the same children: the *roots*.
// Each witness is also a root, with no children, since it is busy when they would need it.

#include <optional>

#include "protocol/core/layout.hpp"

namespace lc::protocol {

struct AgreementTree {
  AgreementTree(const Layout& layout, NodeId self, uint32_t radix);

  NodeId root;                   // Of this node's tree.
  std::optional<NodeId> parent;  // None for a root.
  uint32_t hops = 1;             // Between the witnesses and this node.
  std::vector<NodeId> roots;     // These two are in the order of sending.
  std::vector<NodeId> children;
};

}  // namespace lc::protocol
