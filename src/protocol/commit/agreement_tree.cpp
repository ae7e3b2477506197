#include "protocol/commit/agreement_tree.hpp"

namespace lc::protocol {

namespace {

// Divides the nodes that are not witnesses. Its ranges count only those.
class Divider {
 public:
  Divider(const Layout& layout, uint32_t radix) : witnesses_(layout.witnesses()), radix_(radix) {
    while (reach_.back() <= layout.node_count())
      reach_.push_back(reach_.back() + reach_[reach_.size() - radix]);
  }

  NodeId node_at(NodeId place) const {
    for (const NodeId witness : witnesses_) place += witness <= place ? 1 : 0;
    return place;
  }
  NodeId place_of(NodeId node) const {
    return node - (std::ranges::lower_bound(witnesses_, node) - witnesses_.begin());
  }

  // As many as a child can reach in the time that the whole run needs, less one hop.
  NodeRange take_share(NodeRange& run) const {
    const NodeId end = run.end;
    run.end -= *(std::ranges::upper_bound(reach_, run.size()) - radix_);
    return {run.end, end};
  }
  std::vector<NodeId> children_in(NodeRange run) const {
    std::vector<NodeId> children;
    while (run.size() > 0) children.push_back(node_at(take_share(run).first));
    return children;
  }

 private:
  std::span<const NodeId> witnesses_;
  uint32_t radix_;
  // How many nodes have a message, by the time since one had it.
  std::vector<uint32_t> reach_ = std::vector<uint32_t>(radix_, 1);
};

}  // namespace

AgreementTree::AgreementTree(const Layout& layout, NodeId self, uint32_t radix) : root(self) {
  const Divider divider(layout, radix);
  const std::span<const NodeId> witnesses = layout.witnesses();
  NodeRange run{0, layout.node_count() - static_cast<uint32_t>(witnesses.size())};
  roots = divider.children_in(run);
  roots.insert(roots.end(), witnesses.begin(), witnesses.end());
  if (layout.is_witness(self)) return;

  for (const NodeId place = divider.place_of(self);;) {
    const NodeRange share = divider.take_share(run);
    if (!share.contains(place)) continue;
    run = {share.first + 1, share.end};
    if (!parent) root = divider.node_at(share.first);
    if (share.first == place) break;
    parent = divider.node_at(share.first);
    ++hops;
  }
  children = divider.children_in(run);
}

}  // namespace lc::protocol
