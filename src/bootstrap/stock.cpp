#include "bootstrap/stock.hpp"

#include <algorithm>

namespace lc::bootstrap {

void Stock::add(const Stock& other) {
  ranks_without_state += other.ranks_without_state;
  parts.insert(parts.end(), other.parts.begin(), other.parts.end());
  knows_of_a_checkpoint |= other.knows_of_a_checkpoint;
  knows_of_subgroups |= other.knows_of_subgroups;
}

bool keeps_checkpoints(const Stock& left, uint32_t lost_nodes) {
  if (lost_nodes > 1 && left.knows_of_subgroups) return false;
  std::vector<HeldPart> parts = left.parts;
  std::ranges::sort(parts, {}, [](const HeldPart& each) {
    return std::tie(each.number, each.checkpoint, each.part_count, each.part);
  });
  parts.erase(std::unique(parts.begin(), parts.end()), parts.end());
  bool has_one = false;
  for (auto first = parts.begin(); first != parts.end();) {
    const auto end = std::find_if(first, parts.end(), [&](const HeldPart& each) {
      return each.number != first->number || each.checkpoint != first->checkpoint;
    });
    const bool is_refuted = first->part_count == 0;
    if (!is_refuted && end - first != first->part_count) return false;
    has_one |= !is_refuted;
    first = end;
  }
  return has_one || !left.knows_of_a_checkpoint;
}

}  // namespace lc::bootstrap
