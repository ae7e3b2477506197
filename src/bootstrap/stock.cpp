#include "bootstrap/stock.hpp"

#include <algorithm>
#include <map>

namespace lc::bootstrap {
namespace {

std::map<CheckpointId, uint32_t> count_parts(std::vector<HeldPart> parts) {
  std::ranges::sort(parts);
  parts.erase(std::unique(parts.begin(), parts.end()), parts.end());
  std::map<CheckpointId, uint32_t> counts;
  for (const HeldPart& part : parts) ++counts[part.checkpoint];
  return counts;
}

}  // namespace

void Stock::add(const Stock& other) {
  ranks_without_state += other.ranks_without_state;
  ranks.insert(ranks.end(), other.ranks.begin(), other.ranks.end());
  parts.insert(parts.end(), other.parts.begin(), other.parts.end());
  marks.add(other.marks);
}

std::vector<CheckpointId> whole_checkpoints(std::vector<HeldPart> parts) {
  std::vector<CheckpointId> whole;
  for (const auto& [checkpoint, count] : count_parts(std::move(parts))) {
    if (count == checkpoint.part_count) whole.push_back(checkpoint);
  }
  return whole;
}

bool keeps_checkpoints(const Stock& left, uint32_t lost_nodes) {
  const RankSet here = RankSet::of(left.ranks);
  if (left.marks.may_miss_a_subgroup(here, lost_nodes)) return false;
  const std::map<CheckpointId, uint32_t> held = count_parts(left.parts);
  return std::ranges::all_of(left.marks.all, [&](const Mark& mark) {
    const auto found = held.find(mark.checkpoint);
    const uint64_t missing = mark.checkpoint.part_count - (found == held.end() ? 0 : found->second);
    if (missing == 0) return true;
    // Nobody can need it if the absent could not make it whole. Those that have moved on do not
    // count, since a restore with them is of the newer one.
    RankSet absent = mark.places;
    absent.remove(here);
    for (const Mark& later : left.marks.all) {
      if (later.follows(mark)) absent.remove(later.places);
    }
    return missing > absent.size() * mark.most_copies;
  });
}

}  // namespace lc::bootstrap
