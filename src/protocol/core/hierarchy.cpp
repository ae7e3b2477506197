#include "protocol/core/hierarchy.hpp"

#include "base/check.hpp"

namespace lc::protocol {

namespace {

uint32_t levels_needed(uint32_t count, uint32_t radix) {
  uint32_t levels = 0;
  for (; count > 1; count = ceil_div(count, radix)) ++levels;
  return levels;
}

}  // namespace

uint32_t Hierarchy::even_radix(uint32_t count, uint32_t limit) {
  LC_CHECK(limit >= 2);
  const uint32_t levels = levels_needed(count, limit);
  uint32_t radix = std::clamp(count, 2U, limit);
  while (radix > 2 && levels_needed(count, radix - 1) == levels) --radix;
  return radix;
}

Hierarchy::Hierarchy(uint32_t node_count, uint32_t first_radix, uint32_t upper_radix)
    : group_counts_{node_count, static_cast<uint32_t>(ceil_div(node_count, first_radix))} {
  for (uint32_t count = group_counts_.back(); count > 1;) {
    count = ceil_div(count, even_radix(count, upper_radix));
    group_counts_.push_back(count);
  }
}

NodeGroup Hierarchy::parent(NodeGroup group) const {
  const uint64_t above = group_counts_[group.level + 1];
  const uint32_t index = ((group.index + uint64_t{1}) * above - 1) / group_counts_[group.level];
  return {group.level + 1, index};
}

NodeGroup Hierarchy::child(NodeGroup group, uint32_t position) const {
  const uint64_t below = group_counts_[group.level - 1];
  const uint32_t first = group.index * below / group_counts_[group.level];
  return {group.level - 1, first + position};
}

uint32_t Hierarchy::child_count(NodeGroup group) const {
  return child({group.level, group.index + 1}, 0).index - child(group, 0).index;
}

uint32_t Hierarchy::radix(uint32_t level) const {
  return ceil_div(group_counts_[level - 1], group_counts_[level]);
}

NodeRange Hierarchy::nodes(NodeGroup group) const {
  NodeGroup next{group.level, group.index + 1};
  while (group.level > 0) {
    group = child(group, 0);
    next = child(next, 0);
  }
  return {group.index, next.index};
}

}  // namespace lc::protocol
