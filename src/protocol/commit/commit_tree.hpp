#pragma once

// One node's place in the tree that carries the commit down.
//
// A sender posts many messages in the time that one takes to arrive, so the quickest tree is
// lopsided, as in the LogP model: whoever is told first is given the most to tell. Each sender has
// a run of nodes, and hands the last fifth of what is left of it to that part's first node, again
// and again. Runs of neighbours keep the last hops within a switch. The witnesses share the run of
// all nodes: each sends its vote to the same *roots*.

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
