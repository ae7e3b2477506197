#include "protocol/plan/shape_rule.hpp"

#include <cmath>
#include <numbers>

#include "protocol/core/hierarchy.hpp"
#include "protocol/core/late_threshold.hpp"

namespace lc::protocol {

namespace {

using namespace std::chrono_literals;

// Below this the card carries messages by itself. Above it each one takes system calls.
constexpr Duration kShortestSocketRoundTrip = 20us;
constexpr Duration kPieceTimeOnCard = 2us;
constexpr Duration kLeastPieceTimeOnSocket = 40us;
// A guess for a whole operation, until a call has been timed.
constexpr double kBytesPerNanosecondAtFirst = 0.25;

// Each link carries the vector twice. After a late arrival it does so once, and that counts for
// less again because the pipeline matters more.
constexpr double kPasses = 2;
constexpr double kPassesWhenLate = 0.75;

constexpr uint64_t kLeastPieceOfWholeOperation = 32 * kKiB;
constexpr uint64_t kLargestPieceBytes = 256 * kKiB;
constexpr double kToleratedRatio = 1.6;

constexpr uint32_t kShortRowNodes = 8;
constexpr uint32_t kLongRowNodes = 16;

Duration piece_time(Duration round_trip) {
  if (round_trip < kShortestSocketRoundTrip) return kPieceTimeOnCard;
  return std::max(round_trip / 2, kLeastPieceTimeOnSocket);
}

// About the cube root of the vector's share of a whole operation.
double short_vector_factor(uint64_t call_bytes) {
  return std::ldexp(1, -static_cast<int>(std::bit_width(kOperationBytes / call_bytes)) / 3);
}

double ideal_piece_bytes(uint64_t call_bytes, const Conditions& conditions) {
  const double factor = short_vector_factor(call_bytes);
  const double passes = conditions.one_node_late ? kPassesWhenLate : kPasses;
  const double bytes_per_ns = conditions.exposed > Duration::zero()
                                  ? passes * call_bytes / conditions.exposed.count()
                                  : kBytesPerNanosecondAtFirst * factor;
  // A short vector spends most of its time on hops, so its throughput says little.
  const double least =
      kLeastPieceOfWholeOperation * (conditions.round_trip < kLongRoundTrip ? factor : 1);
  return std::clamp<double>(bytes_per_ns * piece_time(conditions.round_trip).count(), least,
                            kLargestPieceBytes);
}

// All nodes must round alike, so this avoids logarithms, which differ between processors.
int8_t doublings_for(double ratio, int8_t current) {
  const double off = std::ldexp(ratio, -current);
  if (off < kToleratedRatio && off * kToleratedRatio > 1) return current;
  return static_cast<int8_t>(std::ilogb(ratio * std::numbers::sqrt2));
}

uint32_t row_limit(double pieces, uint32_t node_count, uint32_t upper_radix) {
  const auto levels = [&](uint32_t row) {
    return Hierarchy(node_count, row, upper_radix).top().level;
  };
  const bool saves_a_level = levels(kLongRowNodes) < levels(kShortRowNodes);
  const bool single_row = node_count <= kLongRowNodes;
  return single_row || (pieces < kShortRowNodes && saves_a_level) ? kLongRowNodes : kShortRowNodes;
}

}  // namespace

Shape choose_shape(uint64_t call_bytes, const Conditions& conditions, Shape current,
                   uint32_t node_count, const Tuning& tuning) {
  Shape shape;
  if (!tuning.piece_forced) {
    const double ratio = ideal_piece_bytes(call_bytes, conditions) / tuning.piece_bytes;
    shape.piece_doublings = doublings_for(ratio, current.piece_doublings);
  }
  const double pieces = call_bytes / std::ldexp(tuning.piece_bytes, shape.piece_doublings);
  const uint32_t row = row_limit(pieces, node_count, tuning.upper_radix);
  const uint32_t longest = std::min<uint32_t>(tuning.row_nodes, node_count);
  while (!tuning.row_forced && longest >> shape.row_halvings > row) ++shape.row_halvings;
  return shape;
}

}  // namespace lc::protocol
