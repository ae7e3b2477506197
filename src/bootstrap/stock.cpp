#include "bootstrap/stock.hpp"

#include <algorithm>

namespace lc::bootstrap {

void Stock::add(const Stock& other) {
  ranks_without_state += other.ranks_without_state;
  ranks.insert(ranks.end(), other.ranks.begin(), other.ranks.end());
  parts.insert(parts.end(), other.parts.begin(), other.parts.end());
  marks.add(other.marks);
}

std::vector<CheckpointId> whole_checkpoints(std::vector<HeldPart> parts) {
  std::ranges::sort(parts);
  parts.erase(std::unique(parts.begin(), parts.end()), parts.end());
  std::vector<CheckpointId> whole;
  for (auto first = parts.begin(); first != parts.end();) {
    const auto end = std::ranges::upper_bound(parts, first->checkpoint, {}, &HeldPart::checkpoint);
    if (end - first == first->checkpoint.part_count) whole.push_back(first->checkpoint);
    first = end;
  }
  return whole;
}

bool keeps_checkpoints(const Stock& left, uint32_t lost_nodes) {
  const RankSet here = RankSet::of(left.ranks);
  if (left.marks.may_miss_a_subgroup(here, lost_nodes)) return false;
  const std::vector<CheckpointId> whole = whole_checkpoints(left.parts);
  return std::ranges::all_of(left.marks.all, [&](const Mark& mark) {
    if (mark.is_a_doubt() || std::ranges::binary_search(whole, mark.checkpoint)) return true;
    RankSet places = mark.places;
    bool is_followed = false;
    for (const Mark& later : left.marks.all) {
      if (!later.follows(mark)) continue;
      is_followed = true;
      places.remove(later.places);
    }
    // Only the places that have not moved on can still restore it, and from their own copies. So
    // it matters only if those would be parted.
    const bool some_stay = places.meets(here);
    places.remove(here);
    return is_followed && (!some_stay || places.empty());
  });
}

}  // namespace lc::bootstrap
