#include "protocol/plan/planner.hpp"

#include "protocol/core/hierarchy.hpp"

namespace lc::protocol {

namespace {

// Within a node, a piece from each of 16 ranks should fit a core's second-level cache...
constexpr uint64_t kLargestLocalPieceBytes = 32 * kKiB;
// ...and claiming it, which moves a cache line or two, should cost much less than summing it.
constexpr uint64_t kSmallestLocalPieceBytes = 2 * kKiB;

// Pieces start on a cache line, whatever the element, and large ones hold whole blocks of the
// codec.
constexpr uint64_t kPieceUnitElements = 64;
constexpr uint64_t kLargePieceUnitElements = 256;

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

// A script's ranks each take their own pieces from socket to sum to socket. So every node gets a
// piece, even of a short vector, and then every rank, and only then do pieces grow, as far as
// the link likes.
uint64_t scripted_pieces(const Operation& operation, const Layout& layout, Shape shape) {
  constexpr uint64_t kLeastBytesOfNode = 2 * kKiB;
  constexpr uint64_t kLeastBytesOfRank = 32 * kKiB;
  constexpr uint64_t kMostBytes = 128 * kKiB;
  const uint64_t most_bytes =
      shape.piece_kib == 0 ? kMostBytes
                           : std::clamp(shape.piece_kib * kKiB, kLeastBytesOfRank, kMostBytes);
  const uint64_t bytes = operation.bytes();
  const uint64_t row = operation.plan.row_nodes;
  const uint64_t all = row * layout.fewest_ranks();
  if (bytes < row * kLeastBytesOfNode) return ceil_div(bytes, kLeastBytesOfNode);
  if (bytes < all * kLeastBytesOfRank) return round_up(ceil_div(bytes, kLeastBytesOfRank), row);
  return round_up(ceil_div(bytes, most_bytes), all);
}

// One core sends for a node in any case, but all can fold and sum.
uint64_t butterfly_pieces(const Operation& operation, const Layout& layout, const Tuning& tuning) {
  constexpr uint64_t kLongerOnOneCore = 4;
  constexpr uint64_t kLeastFoldedBytes = 32 * kKiB;
  const uint64_t bytes = operation.bytes();
  const uint64_t ranks = layout.fewest_ranks();
  const uint64_t for_link =
      ceil_div(bytes, tuning.piece_bytes * (ranks == 1 ? kLongerOnOneCore : 1));
  const uint64_t for_folds = std::min(ranks, ranks * bytes / kLeastFoldedBytes);
  return round_up(std::max(for_link, for_folds), operation.plan.butterfly);
}

// Each rank takes its own pieces through the stages, so long as those are worth a message.
uint64_t scripted_butterfly_pieces(const Operation& operation, const Layout& layout) {
  constexpr uint64_t kLeastBytes = 8 * kKiB;
  const uint64_t slices = operation.plan.butterfly;
  return slices *
         std::clamp<uint64_t>(operation.bytes() / slices / kLeastBytes, 1, layout.fewest_ranks());
}

// A straggler and stripes are made for the grid.
bool takes_butterfly(const Operation& operation, const Layout& layout, const Tuning& tuning,
                     Algorithm algorithm) {
  return tuning.butterfly && layout.node_count() > 1 && follows_arrivals(algorithm) &&
         operation.call.kind == Kind::kAllreduce &&
         operation.plan.straggler == Plan::kNoStraggler && engine_count(layout, tuning) == 1 &&
         !includes(tuning.disabled, Mechanism::kButterfly);
}

uint64_t pieces_of(const Operation& operation, const Layout& layout, const Tuning& tuning,
                   const Routing* routing) {
  const uint64_t bytes = operation.bytes();
  if (layout.node_count() == 1) return local_pieces(bytes, layout.rank_count());
  return routing ? routing->piece_count(layout.node_count(), bytes, tuning.piece_bytes)
                 : network_pieces(bytes, operation.plan.row_nodes, tuning);
}

// A straggler needs other nodes in its row to take over its pieces.
uint16_t straggler_of(const Operation& operation, const Layout& layout,
                      const Stragglers& stragglers) {
  const std::optional<size_t> size = straggler_class(operation);
  const std::optional<NodeId> node = size ? stragglers.of(*size) : std::nullopt;
  if (!node) return Plan::kNoStraggler;
  const Hierarchy hierarchy(layout.node_count(), operation.plan.row_nodes,
                            operation.plan.upper_radix);
  return hierarchy.child_count(hierarchy.parent({0, *node})) > 1 ? *node : Plan::kNoStraggler;
}

bool may_step_out(const Layout& layout, const Tuning& tuning) {
  return layout.node_count() > 1 && (!tuning.over_sockets || tuning.scripted.late_nodes) &&
         !includes(tuning.disabled, Mechanism::kSteppingOut);
}

Tuning shaped(Tuning tuning, Shape shape) {
  if (shape.piece_kib != 0 && !tuning.piece_forced) tuning.piece_bytes = shape.piece_kib * kKiB;
  if (shape.row_nodes != 0 && !tuning.row_forced) {
    tuning.row_nodes = std::min<uint16_t>(tuning.row_nodes, shape.row_nodes);
    tuning.upper_radix = std::min<uint16_t>(tuning.upper_radix, shape.upper_radix);
  }
  if (shape.piece_kib != 0 && !tuning.piece_forced && !tuning.row_forced)
    tuning.butterfly = shape.butterfly;
  return tuning;
}

// A fold reads a piece of every local rank, and a card idles until the first has ended. See
// journal/large-nodes.md.
Tuning fitted_to_nodes(Tuning tuning, const Layout& layout) {
  constexpr uint64_t kMostFoldedBytes = 128 * 44 * kKiB;
  constexpr uint64_t kLeastPieceBytes = 32 * kKiB;
  if (tuning.over_sockets || tuning.piece_forced) return tuning;
  tuning.piece_bytes = std::min<uint64_t>(
      tuning.piece_bytes, std::max(kMostFoldedBytes / layout.fewest_ranks(), kLeastPieceBytes));
  return tuning;
}

// About as many sends as a hop takes: see journal/one-tree.md. Until the network is known it may be
// a tunnel, where the connections of another tree would cost most.
uint16_t tree_radix(const Tuning& tuning, Shape shape) {
  constexpr uint16_t kOnCard = 4;
  constexpr uint16_t kThroughTunnel = 16;
  if (tuning.tree_radix != 0) return tuning.tree_radix;
  if (!tuning.over_sockets) return kOnCard;
  return shape.sends_in_hop != 0 ? shape.sends_in_hop : kThroughTunnel;
}

uint32_t small_limit_bytes(const Layout& layout, const Tuning& tuning, Algorithm algorithm) {
  return layout.node_count() > 1 && follows_arrivals(algorithm) ? tuning.small_bytes : kSmallBytes;
}

}  // namespace

// Two stripes halve the work of the busiest core, and leave most ranks to the sums. Over TCP the
// kernel's copies are the cost, and I/O threads share those.
uint32_t engine_count(const Layout& layout, const Tuning& tuning) {
  constexpr uint32_t kLeastRanksForStripes = 7;
  if (layout.node_count() == 1 || includes(tuning.disabled, Mechanism::kStripes)) return 1;
  if (tuning.scripted.long_sums) return 1;
  if (tuning.engines > 0) return tuning.engines;
  return !tuning.over_sockets && layout.fewest_ranks() >= kLeastRanksForStripes ? 3 : 1;
}

// A stage that scatters sends the same bytes as any other, in two hops. All later ones send less.
uint32_t butterfly_slices(uint64_t bytes, uint32_t node_count, const Tuning& tuning) {
  for (uint32_t slices = 1;;) {
    const uint32_t more = slices * (node_count / slices % 2 == 0 ? 2 : 3);
    if (node_count % more != 0 || more > UINT8_MAX) return slices;
    const uint64_t later_stages = std::bit_width(node_count / more - 1);
    if (later_stages * (bytes / slices - bytes / more) <= tuning.hop_bytes) return slices;
    slices = more;
  }
}

uint32_t small_bytes_for(uint32_t datagram_bytes) {
  // A verdict's numbers and text, and the scalars that may share the window.
  constexpr uint32_t kRestOfVerdictBytes = 512;
  return std::clamp(datagram_bytes - std::min(datagram_bytes, kRestOfVerdictBytes),
                    kLargestWindowShare, kLongestSmallBytes);
}

// An equal share of what is left of the vector, so that rounding never adds up to a sliver at the
// end. Every operation of a long call must be bulk: a shared result is put together from pieces.
uint64_t operation_elements(uint64_t elements_left, size_t element_bytes) {
  static_assert(kOperationBytes >= 4 * kLongestSmallBytes);
  const uint64_t operations = ceil_div(elements_left, kOperationBytes / element_bytes);
  return operations <= 1 ? elements_left
                         : round_up(ceil_div(elements_left, operations), kPieceUnitElements);
}

Operation plan_operation(const Call& call, uint64_t first, const Layout& layout,
                         const Tuning& start, Algorithm algorithm, const Shapes& shapes,
                         const Stragglers& stragglers) {
  Operation operation{call, first};
  const uint64_t total = call.vector_elements(layout.rank_count());
  operation.count = operation_elements(total - first, operation.element_bytes());

  const bool bulk = operation.bytes() > small_limit_bytes(layout, start, algorithm);
  const size_t size = size_class(total * operation.element_bytes());
  const Shape shape = shapes[size];
  const Tuning tuning = bulk ? fitted_to_nodes(shaped(start, shape), layout) : start;
  Plan& plan = operation.plan;
  plan.tree_radix = tree_radix(tuning, shape);
  plan.upper_radix = std::min<uint16_t>(tuning.upper_radix, UINT8_MAX);
  plan.row_nodes = row_nodes(layout.node_count(), tuning.row_nodes);
  if (call.kind == Kind::kAllreduce && total > 0 && operation.bytes() <= kSmallBytes)
    plan.straggler = stragglers.of(Stragglers::kSmallValues).value_or(Plan::kNoStraggler);
  if (!bulk) return operation;

  plan.piece_elements = operation.count;  // For now, so that it counts as bulk.
  const bool is_scripted = tuning.scripted.on(layout, algorithm).covers(operation);
  if (!is_scripted) plan.straggler = straggler_of(operation, layout, stragglers);
  if ((!is_scripted || tuning.over_sockets) &&
      takes_butterfly(operation, layout, tuning, algorithm))
    plan.butterfly = butterfly_slices(operation.bytes(), layout.node_count(), tuning);
  if (is_scripted && call.kind == Kind::kAllreduce && !operation.is_butterfly() &&
      may_step_out(layout, tuning))
    plan.straggler = Plan::kAnyStraggler;
  const uint64_t pieces =
      operation.is_butterfly() && is_scripted ? scripted_butterfly_pieces(operation, layout)
      : operation.is_butterfly()              ? butterfly_pieces(operation, layout, start)
      : is_scripted && tuning.over_sockets && !tuning.piece_forced && layout.node_count() > 1
          ? scripted_pieces(operation, layout, shape)
          : pieces_of(operation, layout, tuning, algorithm.routing_of(call));
  const uint64_t elements = ceil_div(operation.count, std::min<uint64_t>(pieces, kMaxPieces));
  plan.piece_elements =
      round_up(elements, elements > 8 * kLargePieceUnitElements ? kLargePieceUnitElements
                                                                : kPieceUnitElements);
  return operation;
}

// Of a longer vector, the early ranks can post only a part before the late one comes.
std::optional<size_t> straggler_class(const Operation& operation) {
  if (operation.call.kind != Kind::kAllreduce || !operation.is_bulk()) return std::nullopt;
  const uint64_t bytes = operation.call.count * operation.element_bytes();
  return bytes <= 2 * kOperationBytes ? std::optional(size_class(bytes)) : std::nullopt;
}

}  // namespace lc::protocol
