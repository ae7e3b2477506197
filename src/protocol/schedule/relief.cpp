#include "protocol/schedule/relief.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/hash.hpp"
#include "protocol/schedule/grid.hpp"

namespace lc::protocol {

namespace {

using Cause = Observation::Relieved::Cause;

// A lease grows with the time for which the node has been slow, so a false alarm is soon over and a
// lasting fault costs few messages.
constexpr uint64_t kShortestLease = 3;
constexpr uint64_t kLongestLease = 32;
// If its row stays slow although a node has declined, it leaves the next trials to the others.
constexpr uint64_t kRest = 128;
// Beyond this share of a turnaround, the link was mostly waiting for the cores.
constexpr double kFoldingOfSlowCores = 0.75;
// Times of about a round trip differ by chance.
constexpr int kRoundTripsOfJitter = 2;

// How much slower than the others a node must be, for its own link to take longer with its share
// than its busiest substitute's would. In a row of n, one that owns a part s of the pieces sends
// 1 - s vectors of contributions and (n - 1) s of results, and receives as much.
double break_even(const Operation& operation, uint32_t others_declined) {
  const uint32_t pieces = operation.piece_count();
  const uint32_t row_nodes = operation.plan.row_nodes;
  const uint32_t declined = others_declined + 1;
  if (2 * declined > row_nodes) return INFINITY;
  const auto vectors = [&](uint64_t owned) { return 1 + (row_nodes - 2.0) * owned / pieces; };
  const uint64_t owned = ceil_div(pieces, row_nodes);
  return vectors(owned + ceil_div(owned * declined, row_nodes - declined)) / vectors(owned);
}

// Those that send `node` something for the pieces that it owns, its own row first.
std::vector<NodeId> senders_to(NodeId node, const Grid& grid, uint32_t pieces) {
  const NodeRange row = grid.hierarchy().nodes(grid.row_of(node));
  std::vector<NodeId> senders;
  for (uint32_t piece = node - row.first; piece < pieces; piece += row.size()) {
    for (const Grid::Branch& branch : grid.branches(node, piece)) senders.push_back(branch.node);
  }
  for (NodeId other = row.first; other < row.end; ++other) senders.push_back(other);
  std::ranges::sort(senders);
  senders.erase(std::unique(senders.begin(), senders.end()), senders.end());
  std::erase(senders, node);
  return senders;
}

}  // namespace

bool Relief::is_eligible(Algorithm algorithm, const OpContext& context) {
  const Operation& operation = context.operation();
  return context.mechanisms().allows(Mechanism::kSlowRelief) && follows_arrivals(algorithm) &&
         operation.call.kind == Kind::kAllreduce && operation.is_bulk() &&
         operation.plan.row_nodes > 2 && 2 * operation.piece_count() > operation.plan.row_nodes;
}

uint64_t Relief::handle_entry(Schedule& schedule) {
  const uint64_t number = ++entered_;
  std::erase_if(others_, [&](const Declined& other) { return other.lease.end <= number; });
  for (const auto& [node, lease] : others_) {
    if (lease.covers(number)) schedule.handle_declined(node);
  }
  if (own_.covers(number)) schedule.handle_declined(self_);
  schedule.measure_pace(slowdown_permille_);
  return number;
}

// Every lease is true, so it does not matter if an older one replaces a newer.
void Relief::handle_lease(NodeId from, Lease lease) {
  std::erase_if(others_, [&](const Declined& other) { return other.node == from; });
  others_.push_back({from, lease});
}

void Relief::handle_commit(OpContext& context, uint64_t number, const Pace& pace,
                           Observation::Mean all, Duration round_trip) {
  const uint32_t before_permille = std::exchange(slowdown_permille_, 0);
  if (pace.turnaround <= Duration::zero() || all.count < 2) return;
  const double own_ns = pace.turnaround.count();
  const double others_ns = std::max(1.0, (all.total_ns - own_ns) / (all.count - 1));
  const double jitter_ns = kRoundTripsOfJitter * round_trip.count();
  const double slowdown = (own_ns + jitter_ns) / (others_ns + jitter_ns);
  const double least = break_even(context.operation(), pace.others_declined);
  if (number < resting_until_) return;
  if (slowdown > least) slowdown_permille_ = std::min(1000 * slowdown, 1e6);
  const bool leased = number < own_.end;
  if (2 * pace.others_slow >= context.operation().plan.row_nodes) {
    if (leased && number > own_.first) resting_until_ = number + kRest;
    if (leased) return;
    if (before_permille < pace.worst_slowdown_permille || pace.others_declined > 0)
      return test_.reset();
  }
  if (leased ? slowdown <= least : !test_.add(std::log(slowdown / least))) return;
  found_ = {.slowdown_percent = static_cast<uint16_t>(std::min(100 * slowdown, 1e4)),
            .cause = pace.folding > kFoldingOfSlowCores * pace.turnaround ? Cause::kSlowCores
                                                                          : Cause::kSlowLink};
  renew(context, number);
}

void Relief::renew(OpContext& context, uint64_t number) {
  if (number > own_.end + kShortestLease || slow_since_ == 0) slow_since_ = number;
  const uint64_t length = std::clamp(3 * (number - slow_since_), kShortestLease, kLongestLease);
  // Operations that are in flight together are entered before any of them is measured.
  const uint64_t in_flight = entered_ - number;
  if (own_.end <= entered_ + 1 + length / 2 + in_flight) decline(context, length + in_flight);
}

Observation::Relieved Relief::describe(const Pace& pace, Seq seq) const {
  if (!pace.declined && !pace.late) return {};
  // Slow nodes draw the higher lots: late ones are reported in other ways too.
  const uint8_t lot = 1 + mix(seq, self_) % 127;
  if (!pace.declined) return {.node = self_, .lot = lot, .cause = Cause::kLate};
  return {self_, found_.slowdown_percent, static_cast<uint8_t>(128 + lot), found_.cause};
}

void Relief::decline(OpContext& context, uint64_t operations) {
  context.mechanisms().count(Mechanism::kSlowRelief);
  const uint64_t next = entered_ + 1;
  own_ = {own_.end < next ? next : own_.first, std::max(own_.end, next + operations)};
  const Operation& operation = context.operation();
  const Grid grid(context.layout().node_count(), operation.plan);
  for (const NodeId node : senders_to(self_, grid, operation.piece_count()))
    context.tell(node, own_);
}

}  // namespace lc::protocol
