#include "protocol/plan/selector.hpp"

#include "protocol/core/ledger.hpp"
#include "protocol/core/link_profile.hpp"

namespace lc::protocol {

namespace {

// Keeps the arithmetic on times from the wire in range.
constexpr Duration kLongestSample = std::chrono::hours(24);
// The first calls also make connections and touch new memory.
constexpr size_t kLeastSamples = 3;
// Stalls only ever add time.
constexpr size_t kExposedPercentile = 25;
// A train shows its length only in its last calls.
constexpr size_t kTrainPercentile = 80;
// Of the last eight calls. Two or three in flight gain nothing by pieces.
constexpr int kLeastQueued = 6;

int64_t sample_of(Duration time) { return std::clamp(time, Duration(1), kLongestSample).count(); }

}  // namespace

void Selector::observe(const Operation& operation, const Observation& seen,
                       std::optional<Duration> round_trip) {
  // Sizes that have not been seen follow only large changes, since there are so many of them.
  if (round_trip &&
      (!round_trip_ || *round_trip > 5 * *round_trip_ / 4 || *round_trip < 4 * *round_trip_ / 5)) {
    round_trip_ = std::min(*round_trip, kLongestSample);
    for (size_t size = 0; size < kSizeClasses; ++size) choose(size);
  }
  if (hop_.observe(seen.sends_in_hop)) {
    for (size_t size = 0; size < kSizeClasses; ++size) choose(size);
  }
  train_.since_entry = Duration(sample_of(train_.since_entry) + sample_of(seen.arrivals.stride));
  clock_ += Duration(sample_of(seen.arrivals.stride));
  const Call& call = operation.call;
  if (call.kind == Kind::kAllreduce && operation.bytes() > kSmallBytes &&
      operation.bytes() <= tuning_.small_bytes)
    observe_queue(operation.bytes(), seen);
  if (call.kind == Kind::kAllreduce && operation.is_bulk() &&
      operation.elements().end() == call.count)
    observe_call(call.vector_bytes(layout_.rank_count()), seen);
}

void Selector::observe_queue(uint64_t call_bytes, const Observation& seen) {
  const size_t size = size_class(call_bytes);
  History& history = histories_[size];
  const Duration gap = clock_ - std::exchange(history.entered, clock_);
  history.queued = history.queued << 1 | (4 * gap.count() < sample_of(seen.since_arrival) ? 1 : 0);
  shapes_[size].in_pieces = waits_for_window(history);
}

// The window holds one such result at a time (ledger.hpp), but many calls in pieces. Those take
// twice the hops, and more of the cores' time than a quick link's round trip.
bool Selector::waits_for_window(const History& history) const {
  return round_trip_ && LinkProfile{*round_trip_}.runs_in_software() &&
         std::popcount(history.queued) >= kLeastQueued;
}

void Selector::observe_call(uint64_t call_bytes, const Observation& seen) {
  const size_t size = size_class(call_bytes);
  History& history = histories_[size];
  ++history.calls;
  history.call_bytes = call_bytes;
  history.exposed_ns.add(sample_of(seen.since_arrival));
  history.margin_ns.add(sample_of(seen.arrivals.after_nodes));
  const bool overlaps = 4 * train_.since_entry < 3 * train_.exposed;
  train_ = {
      std::min(call_bytes + (overlaps ? train_.bytes : 0), std::max(call_bytes, kOperationBytes)),
      Duration(sample_of(seen.since_arrival))};
  history.train_bytes.add(train_.bytes);
  history.usual = Duration(history.exposed_ns.median());
  if (history.exposed_ns.size() < kLeastSamples) return;
  Conditions& conditions = history.conditions;
  conditions.exposed = Duration(history.exposed_ns.percentile(kExposedPercentile));
  // By then the others have sent much of their part.
  conditions.one_node_late = 2 * Duration(history.margin_ns.median()) > conditions.exposed;
  conditions.train_bytes = history.train_bytes.percentile(kTrainPercentile);
  choose(size);
}

void Selector::choose(size_t size) {
  if (!round_trip_) return;
  History& history = histories_[size];
  history.conditions.round_trip = *round_trip_;
  history.conditions.costly_sends = hop_.sends() <= HopLength::kMostSends / 2;
  history.conditions.ranks_per_node = layout_.rank_count() / layout_.node_count();
  const uint64_t call_bytes = history.call_bytes > 0 ? history.call_bytes : uint64_t{1} << size;
  // A shape that was chosen from little is not worth keeping.
  const Shape current = history.calls > kSamplesKept ? shapes_[size] : Shape{};
  shapes_[size] =
      choose_shape(call_bytes, history.conditions, current, layout_.node_count(), tuning_);
  shapes_[size].sends_in_hop = LinkProfile{*round_trip_}.runs_in_software() ? 0 : hop_.sends();
  shapes_[size].in_pieces = waits_for_window(history);
}

const Selector::History& Selector::history_of(const Operation& operation) const {
  return histories_[size_class(operation.call.vector_bytes(layout_.rank_count()))];
}

Conditions Selector::conditions(const Operation& operation) const {
  return history_of(operation).conditions;
}

// With the Tuning's pieces, a short vector would go through one node or a few. A longer one is
// spread well enough.
Shapes first_shapes(const Layout& layout, const Tuning& tuning, Algorithm algorithm) {
  constexpr Conditions kOneSwitch{.round_trip = std::chrono::microseconds(50)};
  Shapes shapes{};
  if (layout.node_count() == 1 || !tuning.over_sockets || !follows_arrivals(algorithm))
    return shapes;
  for (size_t size = 0; size <= size_class(tuning.piece_bytes); ++size)
    shapes[size] = choose_shape(uint64_t{1} << size, kOneSwitch, {}, layout.node_count(), tuning);
  return shapes;
}

}  // namespace lc::protocol
