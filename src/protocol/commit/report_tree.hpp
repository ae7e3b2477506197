#pragma once

#include <optional>

#include "protocol/core/layout.hpp"

namespace lc::protocol {

// One node's place in the tree that carries reports up. Each group of a Hierarchy is led by its
// first node. The top group has no leader: the witnesses take its place.
struct ReportTree {
  ReportTree(const Layout& layout, NodeId self, uint32_t radix);

  uint32_t levels;
  uint32_t hops;                 // From this node to the witnesses.
  std::optional<NodeId> leader;  // None for a node that reports to the witnesses.
  std::vector<NodeId> followers;
};

}  // namespace lc::protocol
