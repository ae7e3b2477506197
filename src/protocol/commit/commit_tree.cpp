#include "protocol/commit/commit_tree.hpp"

namespace lc::protocol {

namespace {

// The best share when a hop takes as long as five sends: see journal/commit-trees.md.
constexpr uint32_t kShareDivisor = 4;

NodeRange take_share(NodeRange& run) {
  const NodeId end = run.end;
  run.end -= ceil_div(run.size(), kShareDivisor);
  return {run.end, end};
}

std::vector<NodeId> receivers_in(NodeRange run) {
  std::vector<NodeId> receivers;
  while (run.size() > 0) receivers.push_back(take_share(run).first);
  return receivers;
}

}  // namespace

CommitTree::CommitTree(const Layout& layout, NodeId self)
    : roots(receivers_in(layout.all_nodes())) {
  NodeRange run = layout.all_nodes();
  while (run.contains(self)) {
    const NodeRange share = take_share(run);
    if (!share.contains(self)) continue;
    ++hops;
    run = {share.first + 1, share.end};
  }
  children = receivers_in(run);
}

}  // namespace lc::protocol
