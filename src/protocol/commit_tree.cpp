#include "protocol/commit_tree.hpp"

#include "protocol/hierarchy.hpp"

namespace lc::protocol {

CommitTree::CommitTree(const Layout& layout, NodeId self, uint32_t radix) {
  const uint32_t nodes = layout.node_count();
  const Hierarchy hierarchy(nodes, Hierarchy::even_radix(nodes, radix), radix);
  levels = hierarchy.top().level;
  const auto leader_of = [&](Group group) { return hierarchy.nodes(group).first; };

  Group group = hierarchy.parent({0, self});
  for (; group != hierarchy.top() && leader_of(group) == self; group = hierarchy.parent(group)) {
    for (uint32_t i = hierarchy.child_count(group) - 1; i > 0; --i) {
      followers.push_back(leader_of(hierarchy.child(group, i)));
    }
  }
  std::ranges::reverse(followers);
  if (group != hierarchy.top()) leader = leader_of(group);

  if (!layout.is_witness(self)) return;
  for (uint32_t i = 0; i < hierarchy.child_count(hierarchy.top()); ++i) {
    top_leaders.push_back(leader_of(hierarchy.child(hierarchy.top(), i)));
  }
}

}  // namespace lc::protocol
