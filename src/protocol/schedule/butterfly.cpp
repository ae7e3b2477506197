#include "protocol/schedule/butterfly.hpp"

namespace lc::protocol {

Butterfly::Butterfly(const Layout& layout, NodeId self, uint32_t slices)
    : layout_(layout), self_(self), slices_(slices) {
  add_scattering_stages();
  add_stages(layout.all_nodes());
}

void Butterfly::add_scattering_stages() {
  for (uint32_t size = 1; size < slices_;) {
    const uint32_t joined = size * (slices_ / size % 2 == 0 ? 2 : 3);
    Stage& stage = stages_.emplace_back();
    stage.first_source = sources_.size();
    for (NodeId first = self_ - self_ % joined; first / joined == self_ / joined; first += size) {
      const NodeId keeper = first + self_ % size;
      stage.keepers.insert(stage.keepers.end(), size, keeper);
      if (keeper == self_) continue;
      stage.targets.push_back(keeper);
      sources_.push_back({keeper, layout_.ranks_in({first, first + size})});
    }
    stage.end_source = sources_.size();
    size = joined;
  }
}

// The smallest groups have one node for each slice, and others differ by one of those at most. The
// odd nodes of a larger one hear from the first of a smaller.
void Butterfly::add_stages(NodeRange nodes) {
  const uint32_t smallest = nodes.size() / slices_;
  if (smallest == 1) return;
  // Three are done sooner in one stage than in two.
  const uint32_t count = smallest == 3 ? 3 : 2;
  const auto group = [&](uint32_t index) {
    return NodeRange{nodes.first + index * smallest / count * slices_,
                     nodes.first + (index + 1) * smallest / count * slices_};
  };
  uint32_t own_index = 0;
  while (!group(own_index).contains(self_)) ++own_index;
  const NodeRange own = group(own_index);
  add_stages(own);

  const uint32_t offset = self_ - own.first;
  Stage& stage = stages_.emplace_back();
  stage.first_source = sources_.size();
  for (uint32_t step = 1; step < count; ++step) {
    const NodeRange other = group((own_index + step) % count);
    sources_.push_back({other.first + offset % other.size(), layout_.ranks_in(other)});
    for (NodeId to = other.first + offset; to < other.end; to += own.size())
      stage.targets.push_back(to);
  }
  stage.end_source = sources_.size();
}

}  // namespace lc::protocol
