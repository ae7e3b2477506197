#pragma once

// One node's place in the tree that carries the commit down.
//
// A node can post many messages in the time that one takes to arrive, so the fastest broadcast tree
// is lopsided, as in the LogP model: the child that hears first gets the largest subtree. Each
// sender is responsible for a range of nodes, and repeatedly hands the last quarter of what is left
// to the first node of that quarter. Contiguous ranges keep the last hops within a switch. At the
// top, every witness sends its vote to the same *roots*.

#include "protocol/core/layout.hpp"

namespace lc::protocol {

struct CommitTree {
  CommitTree(const Layout& layout, NodeId self);

  bool is_root() const { return hops == 1; }

  uint32_t hops = 0;          // From the witnesses to this node.
  std::vector<NodeId> roots;  // These two are in the order of sending.
  std::vector<NodeId> children;
};

}  // namespace lc::protocol
