#include "protocol/plan/starting_shape.hpp"

#include "protocol/core/hierarchy.hpp"
#include "protocol/core/late_threshold.hpp"

namespace lc::protocol {

namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSmallestPieceBytes = 4 * kKiB;
constexpr uint64_t kSmallestExpensivePieceBytes = 32 * kKiB;
constexpr uint64_t kLeastPieces = 4;
constexpr uint32_t kShortRowNodes = 8;
constexpr uint32_t kLongRowNodes = 16;
constexpr uint32_t kLongestRowNodes = 32;
constexpr uint64_t kPiecesForLongRows = 32;
constexpr uint32_t kTunnelPieceBytes = 128 * kKiB;

int log2_of(uint64_t value) { return static_cast<int>(std::bit_width(value)) - 1; }

// The piece goes with the fourth root of the vector.
uint64_t piece_for(uint64_t bytes, uint64_t whole_piece_bytes) {
  const uint64_t piece = whole_piece_bytes >> (log2_of(kOperationBytes / bytes) + 2) / 4;
  const bool expensive = whole_piece_bytes >= kTunnelPieceBytes;
  return std::max(expensive ? kSmallestExpensivePieceBytes : kSmallestPieceBytes,
                  std::min(piece, bytes / kLeastPieces));
}

// In a tunnel a level costs more than the longer fan-out that saves it.
uint32_t row_for(uint64_t pieces, uint32_t nodes, uint32_t upper_radix, bool tunnelled) {
  const auto levels = [&](uint32_t row) { return Hierarchy(nodes, row, upper_radix).top().level; };
  if (tunnelled && levels(kLongestRowNodes) < levels(kLongRowNodes)) return kLongestRowNodes;
  const bool saves_a_level = levels(kLongRowNodes) < levels(kShortRowNodes);
  return pieces >= kPiecesForLongRows || saves_a_level ? kLongRowNodes : kShortRowNodes;
}

}  // namespace

uint32_t starting_piece_bytes(Duration round_trip) {
  // A network card's own protocol, the kernel's TCP, and a tunnel in user space.
  return round_trip < 20us             ? 16 * kKiB
         : round_trip < kLongRoundTrip ? 32 * kKiB
                                       : kTunnelPieceBytes;
}

Shape starting_shape(size_t size, uint32_t piece_bytes, uint32_t nodes, const Tuning& tuning) {
  const uint64_t bytes = std::min(uint64_t{1} << size, kOperationBytes);
  const uint64_t piece = tuning.piece_forced ? tuning.piece_bytes : piece_for(bytes, piece_bytes);
  Shape shape{static_cast<int8_t>(log2_of(piece) - log2_of(tuning.piece_bytes))};
  const uint32_t row =
      row_for(bytes / piece, nodes, tuning.upper_radix, piece_bytes == kTunnelPieceBytes);
  const uint32_t longest = std::min<uint32_t>(tuning.row_nodes, nodes);
  while (!tuning.row_forced && longest >> shape.row_halvings > row) ++shape.row_halvings;
  return shape;
}

}  // namespace lc::protocol
