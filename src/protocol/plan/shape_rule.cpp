#include "protocol/plan/shape_rule.hpp"

#include <cmath>

#include "protocol/core/hierarchy.hpp"
#include "protocol/core/link_profile.hpp"

namespace lc::protocol {

namespace {

using namespace std::chrono_literals;

constexpr Duration kPieceTimeOnCard = 2us;
// The throughput does not tell whether the cores limit it, which longer pieces would relieve, or
// the link, which likes shorter ones. The added bytes let pieces that are too short grow.
constexpr Duration kPieceTimeOnSocket = 70us;
constexpr uint64_t kAddedBytesOnSocket = 24 * kKiB;
// With nobody late, a link loses next to nothing by longer ones as long as every node has a few to
// sum, and cores gain much.
constexpr Duration kPieceTimeWhenCalm = 160us;
constexpr double kLeastPiecesOfNode = 2;
// Where a send is most of a hop, the cores are the limit unless the link is slower than this. One
// piece for each node is then best.
constexpr double kLeastBytesPerNanosecondOfCores = 0.4;
// In a tunnel the rest of a round trip is waiting, and no cost of the message.
constexpr Duration kLongestPieceTime = 750us;
// A guess for a whole operation, until a call has been timed.
constexpr double kBytesPerNanosecondAtFirst = 0.25;

// Each link carries the vector twice. After a late arrival it does so once, and that counts for
// less again because the pipeline matters more.
constexpr double kPasses = 2;
constexpr double kPassesWhenLate = 0.75;

// For a whole operation.
constexpr uint64_t kLeastPieceBytesOnSocket = 32 * kKiB;
// Smaller ones are more than engines can keep up with, and the sum of a larger one fits no slot.
constexpr uint64_t kPieceBytesOnCard = 64 * kKiB;
// Shorter ones cost the cores more than they save: see journal/where-the-modelled-time-goes.md.
constexpr uint16_t kScriptedPieceKibOnCard = 32;
constexpr uint64_t kLargestPieceBytes = 256 * kKiB;
// Less than this is not worth a message in a tunnel, even to spread the load.
constexpr double kLeastShareBytes = 4 * kKiB;
// The planner rounds up to whole rounds, so a piece that is a little too short would make two.
constexpr double kShareSlack = 1.4;
constexpr double kToleratedRatio = 1.5;

constexpr uint32_t kUpperRadixOfPart = 4;
constexpr uint32_t kShortRowNodes = 8;
constexpr uint32_t kLongRowNodes = 16;
constexpr uint32_t kLongestRowNodes = 32;

bool in_tunnel(Duration round_trip) { return LinkProfile{round_trip}.runs_in_software(); }

Duration piece_time(Duration round_trip, bool over_sockets) {
  if (!over_sockets) return kPieceTimeOnCard;
  if (in_tunnel(round_trip)) return std::min(round_trip, kLongestPieceTime);
  return kPieceTimeOnSocket;
}

// About the cube root of the vector's share of a whole operation.
double short_vector_factor(uint64_t call_bytes) {
  return std::ldexp(1, -static_cast<int>(std::bit_width(kOperationBytes / call_bytes)) / 3);
}

double piece_bytes_when_calm(double call_bytes, double bytes_per_ns, double added_bytes,
                             bool costly_sends, uint32_t node_count) {
  const bool cores_limit = costly_sends && bytes_per_ns >= kLeastBytesPerNanosecondOfCores;
  const Duration time = cores_limit ? 2 * kPieceTimeWhenCalm : kPieceTimeWhenCalm;
  const double least_pieces =
      cores_limit ? std::min(node_count, kLongRowNodes) : kLeastPiecesOfNode * node_count;
  return std::min(bytes_per_ns * time.count() + added_bytes, call_bytes / least_pieces);
}

double ideal_piece_bytes(uint64_t call_bytes, const Conditions& conditions, bool over_sockets,
                         uint32_t node_count) {
  const double factor =
      short_vector_factor(std::max(call_bytes, over_sockets ? 0 : conditions.train_bytes));
  const double passes = conditions.one_node_late ? kPassesWhenLate : kPasses;
  const double bytes_per_ns = conditions.exposed > Duration::zero()
                                  ? passes * call_bytes / conditions.exposed.count()
                                  : kBytesPerNanosecondAtFirst * factor;
  // A short vector spends most of its time on hops, so its throughput says little.
  // A long one that is this slow in a tunnel is held up by the link, and has cores to spare.
  const double share_in_tunnel = call_bytes > kOperationBytes / 2 ? 0.5 : 1;
  const double least = (over_sockets ? kLeastPieceBytesOnSocket : kPieceBytesOnCard) *
                       (in_tunnel(conditions.round_trip) ? share_in_tunnel : factor);
  double bytes = bytes_per_ns * piece_time(conditions.round_trip, over_sockets).count();
  if (over_sockets && !in_tunnel(conditions.round_trip)) {
    const double added = kAddedBytesOnSocket * factor;
    bytes += added;
    if (!conditions.one_node_late) {
      bytes = std::max(bytes, piece_bytes_when_calm(call_bytes, bytes_per_ns, added,
                                                    conditions.costly_sends, node_count));
    }
  }
  return std::clamp<double>(bytes, least, over_sockets ? kLargestPieceBytes : kPieceBytesOnCard);
}

// So slow that the cores idle, however short the pieces are. Until a call has been timed, it is
// not.
bool link_is_slow(uint64_t call_bytes, const Conditions& conditions) {
  constexpr double kBytesPerNanosecond = 0.15;
  return kPasses * call_bytes < kBytesPerNanosecond * conditions.exposed.count();
}

double bounded_in_tunnel(double piece_bytes, uint64_t call_bytes, const Conditions& conditions,
                         uint32_t node_count) {
  // Every rank handles every piece. If many do so on the cores that also carry the packets, calls
  // are slow for that reason, and shorter pieces would make them slower still.
  const double least = kLeastShareBytes * conditions.ranks_per_node;
  // An owner receives and sends its piece once for each node of its row, and bytes are slow. So
  // every node should own one, even of a short vector. Until a call has been timed, its size is
  // only known to be no larger.
  const double slack = conditions.exposed > Duration::zero() ? kShareSlack : 1;
  const double share = slack * call_bytes / std::min(node_count, kLongestRowNodes);
  return std::min(std::max(piece_bytes, std::min<double>(least, kLargestPieceBytes)),
                  std::max(kLeastShareBytes, share));
}

// Sizes are powers of two, and 11/8 of those. All nodes must round alike, so this avoids
// logarithms, which differ between processors.
uint16_t piece_kib_for(double ideal_bytes, uint16_t current_kib) {
  const double ideal_kib = std::max(1.0, ideal_bytes / kKiB);
  // The size below the largest would otherwise be tolerated for ever.
  if (ideal_bytes >= kLargestPieceBytes) return kLargestPieceBytes / kKiB;
  if (ideal_kib < current_kib * kToleratedRatio && ideal_kib * kToleratedRatio > current_kib)
    return current_kib;
  const uint32_t power = std::bit_floor(static_cast<uint32_t>(ideal_kib * 1.2));
  return ideal_kib > 1.18 * power ? 11 * power / 8 : power;
}

uint32_t row_limit(uint64_t pieces, uint32_t node_count, uint32_t upper_radix) {
  const auto levels = [&](uint32_t row) {
    return Hierarchy(node_count, row, upper_radix).top().level;
  };
  const bool saves_a_level = levels(kLongRowNodes) < levels(kShortRowNodes);
  const bool single_row = node_count <= kLongRowNodes;
  return single_row || (pieces < kShortRowNodes && saves_a_level) ? kLongRowNodes : kShortRowNodes;
}

// The shortest vectors have too few pieces to spread over a grid, and between two nodes a butterfly
// sends no more bytes than that. Otherwise it only saves messages, so the link must be quick. For
// longer vectors it must also make up for more hops, and for ignoring who is late.
bool suits_butterfly(uint64_t call_bytes, const Conditions& conditions, uint32_t node_count,
                     const Tuning& tuning) {
  constexpr Duration kQuickCall = 500us;
  constexpr Duration kQuickByte = 4ns;
  constexpr uint64_t kMostBytesOfSlice = 64 * kKiB;
  if (call_bytes <= (node_count == 2 ? 256 : 32) * kKiB) return true;
  if (call_bytes > (node_count == 2 ? 512 : 192) * kKiB || conditions.exposed == Duration::zero() ||
      conditions.exposed >= kQuickCall + kQuickByte * static_cast<int64_t>(call_bytes))
    return false;
  if (call_bytes <= kMostBytesOfSlice) return true;
  const uint32_t slices = butterfly_slices(call_bytes, node_count, tuning);
  return conditions.costly_sends && !conditions.one_node_late &&
         (node_count == 2 * slices || call_bytes <= slices * kMostBytesOfSlice);
}

}  // namespace

Shape choose_shape(uint64_t call_bytes, const Conditions& conditions, Shape current,
                   uint32_t node_count, const Tuning& tuning) {
  if (tuning.scripted.long_sums && !tuning.over_sockets)
    return {
        .piece_kib = kScriptedPieceKibOnCard, .row_nodes = kLongRowNodes, .upper_radix = UINT8_MAX};
  const bool tunnelled = tuning.over_sockets && in_tunnel(conditions.round_trip);
  double ideal_bytes = ideal_piece_bytes(call_bytes, conditions, tuning.over_sockets, node_count);
  if (tunnelled) ideal_bytes = bounded_in_tunnel(ideal_bytes, call_bytes, conditions, node_count);
  if (tuning.scripted.long_sums && !tunnelled && !link_is_slow(call_bytes, conditions))
    ideal_bytes = kLargestPieceBytes;
  Shape shape{piece_kib_for(ideal_bytes, current.piece_kib)};
  const uint64_t pieces =
      call_bytes /
      std::max<uint64_t>(1, tuning.piece_forced ? tuning.piece_bytes : shape.piece_kib * kKiB);
  shape.row_nodes = row_limit(pieces, node_count, tuning.upper_radix);
  // In a tunnel a level costs more than the long fan-out that saves it.
  if (tunnelled && node_count <= kLongestRowNodes) shape.row_nodes = kLongestRowNodes;
  const bool is_part = !tuning.over_sockets && conditions.train_bytes > call_bytes;
  shape.upper_radix = is_part ? kUpperRadixOfPart : UINT8_MAX;
  if (is_part && node_count > kLongRowNodes) shape.row_nodes = kShortRowNodes;
  shape.butterfly = tuning.over_sockets && !tunnelled &&
                    suits_butterfly(call_bytes, conditions, node_count, tuning);
  return shape;
}

}  // namespace lc::protocol
