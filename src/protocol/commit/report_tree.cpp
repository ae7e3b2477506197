#include "protocol/commit/report_tree.hpp"

#include "protocol/core/hierarchy.hpp"

namespace lc::protocol {

ReportTree::ReportTree(const Layout& layout, NodeId self, uint32_t radix) {
  const uint32_t nodes = layout.node_count();
  const Hierarchy hierarchy(nodes, Hierarchy::even_radix(nodes, radix), radix);
  levels = hierarchy.top().level;
  const auto leader_of = [&](NodeGroup group) { return hierarchy.nodes(group).first; };

  NodeGroup group = hierarchy.parent({0, self});
  for (; group != hierarchy.top() && leader_of(group) == self; group = hierarchy.parent(group)) {
    for (uint32_t i = 1; i < hierarchy.child_count(group); ++i) {
      followers.push_back(leader_of(hierarchy.child(group, i)));
    }
  }
  hops = levels + 1 - group.level;
  if (group != hierarchy.top()) leader = leader_of(group);
}

}  // namespace lc::protocol
