#include "protocol/schedule/shares.hpp"

#include "base/hash.hpp"

namespace lc::protocol {

Shares::Shares(const Grid& grid, const Operation& operation)
    : grid_(grid), piece_count_(operation.piece_count()) {
  if (operation.plan.straggler == Plan::kNoStraggler) return;
  straggler_ = operation.plan.straggler;
  add_declined(*straggler_);
}

void Shares::add_declined(NodeId node) {
  if (!has_declined(node)) declined_.push_back(node);
}

void Shares::add_claim(NodeId node, uint32_t kept_pieces) {
  straggler_ = node;
  claimed_ = true;
  kept_pieces_ = kept_pieces;
}

uint32_t Shares::declined_in(NodeRange nodes) const {
  return std::ranges::count_if(declined_, [&](NodeId node) { return nodes.contains(node); });
}

uint32_t Shares::turn(NodeRange row, uint32_t piece) const {
  return piece % row.size() * ceil_div(piece_count_, row.size()) + piece / row.size();
}

// Beyond the first substitute the order is random, or the work of several neighbours that have all
// declined would fall to the one node after them.
uint64_t Shares::place_in_succession(NodeId node, NodeRange row, uint32_t piece) const {
  const uint32_t after_owner = (node - row.first + row.size() - piece % row.size()) % row.size();
  if (after_owner == 0) return 0;
  if (after_owner == 1 + turn(row, piece) % (row.size() - 1)) return 1;
  return mix(piece, node) << 32 | (1 + after_owner);
}

NodeId Shares::successor(NodeId node, uint32_t piece) const {
  const NodeRange row = grid_.hierarchy().nodes(grid_.row_of(node));
  const uint64_t own_place = place_in_succession(node, row, piece);
  std::pair<uint64_t, NodeId> first_willing{UINT64_MAX, node};
  std::pair<uint64_t, NodeId> last{own_place, node};
  for (NodeId other = row.first; other < row.end; ++other) {
    const std::pair place{place_in_succession(other, row, piece), other};
    // A claim must leave the order as it is, since some have followed it already.
    if (place.first <= own_place || (is_straggler(other) && !claimed_)) continue;
    last = std::max(last, place);
    if (!has_declined(other, piece)) first_willing = std::min(first_willing, place);
  }
  return first_willing.second != node ? first_willing.second : last.second;
}

}  // namespace lc::protocol
