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

Hierarchy::Hierarchy(uint32_t node_count, uint32_t first_radix, uint32_t upper_radix) {
  LC_CHECK(node_count <= uint32_t{1} << kFractionBits / 2);
  static_assert(kMostLevels >= 2 + kFractionBits / 2);
  levels_.push_back({node_count});
  add_level(ceil_div(node_count, first_radix));
  if (([]{static const int v = getenv("L2") ? atoi(getenv("L2")) : 0; return v;}()) && levels_.back().groups > 1) add_level(ceil_div(levels_.back().groups, uint32_t(([]{static const int v = getenv("L2") ? atoi(getenv("L2")) : 0; return v;}()))));
  while (levels_.back().groups > 1)
    add_level(ceil_div(levels_.back().groups, even_radix(levels_.back().groups, upper_radix)));
}

void Hierarchy::add_level(uint32_t groups) {
  Level& below = levels_.back();
  below.parents_each = (uint64_t{groups} << kFractionBits) / below.groups;
  levels_.push_back({groups, ceil_div(uint64_t{below.groups} << kFractionBits, groups)});
}

uint32_t Hierarchy::radix(uint32_t level) const {
  return ceil_div(levels_[level - 1].groups, levels_[level].groups);
}

}  // namespace lc::protocol
