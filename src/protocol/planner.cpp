#include "protocol/planner.hpp"

#include "protocol/hierarchy.hpp"

namespace lc::protocol {

namespace {

// Within a node, a piece from each of 16 ranks should fit a core's second-level cache...
constexpr uint64_t kLargestLocalPieceBytes = 32 * kKiB;
// ...and claiming it, which moves a cache line or two, should cost much less than summing it.
constexpr uint64_t kSmallestLocalPieceBytes = 2 * kKiB;

// Pieces start on a cache line, whatever the element.
constexpr uint64_t kPieceUnitElements = 64;

// Operations of equal length, so that a vector just over the limit does not end in a sliver.
uint64_t operation_elements(uint64_t vector_elements, size_t element_bytes) {
  const uint64_t operations = ceil_div(vector_elements, kOperationBytes / element_bytes);
  return operations <= 1 ? vector_elements
                         : round_up(ceil_div(vector_elements, operations), kPieceUnitElements);
}

// An owner in a short row has more to receive, so rows of equal length are preferred.
uint32_t row_nodes(uint32_t nodes, uint32_t limit) {
  for (uint32_t row = std::min(nodes, limit); row >= 2 && 4 * row >= 3 * std::min(nodes, limit);
       --row) {
    if (nodes % row == 0) return row;
  }
  return std::max<uint32_t>(2, ceil_div(nodes, ceil_div(nodes, limit)));
}

uint64_t local_pieces(uint64_t bytes, uint32_t ranks) {
  return ceil_div(bytes,
                  std::clamp(bytes / ranks, kSmallestLocalPieceBytes, kLargestLocalPieceBytes));
}

// Whole rounds, once there is enough for half of one, so that all owners have the same load.
uint64_t network_pieces(uint64_t bytes, uint32_t row, const Tuning& tuning) {
  const uint64_t pieces = ceil_div(bytes, tuning.piece_bytes);
  return 2 * pieces < row ? pieces : round_up(pieces, row);
}

}  // namespace

Operation plan_operation(const Call& call, uint64_t first, const Layout& layout,
                         const Tuning& tuning) {
  Operation operation{call, first};
  const uint64_t total = call.vector_elements(layout.rank_count());
  operation.count = std::min(total - first, operation_elements(total, operation.element_bytes()));

  Plan& plan = operation.plan;
  plan.tree_radix = tuning.tree_radix;
  plan.upper_radix = tuning.upper_radix;
  plan.row_nodes = row_nodes(layout.node_count(), tuning.row_nodes);
  if (!operation.is_bulk()) return operation;

  const uint64_t pieces = layout.node_count() == 1
                              ? local_pieces(operation.bytes(), layout.rank_count())
                              : network_pieces(operation.bytes(), plan.row_nodes, tuning);
  const uint64_t elements = ceil_div(operation.count, std::min<uint64_t>(pieces, kMaxPieces));
  plan.piece_elements = round_up(elements, kPieceUnitElements);
  // With fewer pieces latency matters most, and waiting for announcements would add a hop.
  plan.stand_ins = operation.piece_count() >= plan.row_nodes && plan.row_nodes > 2 &&
                   operation.bytes() >= uint64_t{2} * tuning.piece_bytes;
  return operation;
}

}  // namespace lc::protocol
