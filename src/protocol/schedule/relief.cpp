#include "protocol/schedule/relief.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "base/hash.hpp"
#include "protocol/schedule/break_even.hpp"

namespace lc::protocol {

namespace {

using Cause = Observation::Relieved::Cause;

// A lease grows with the time for which the node has been slow, so a false alarm is soon over and a
// lasting fault costs few messages.
constexpr uint64_t kShortestLease = 3;
constexpr uint64_t kLongestLease = 32;
// After a lease that has failed, a node keeps its share for so many operations. One failure may be
// a neighbour's stall, so the rest is short at first, and grows with each further one.
constexpr uint64_t kShortestRest = 8;
constexpr uint64_t kLongestRest = 256;
constexpr uint64_t kRestGrowth = 4;
constexpr double kHarm = 1.05;
// Slowdowns within this ratio are taken for the same fault.
constexpr double kSameSlowdown = 1.25;
// The slowdown that a healthy node may have from its work as a substitute.
constexpr double kBusySubstitute = 1.25;
// If this part of a row's owners is slow, the row is.
constexpr double kMostOfARow = 0.6;
// By less than this, any node of such a row may happen to be the slowest.
constexpr double kClearlySlower = 1.03;
// The model of break_even.hpp leaves out the substitutes' extra sums and hops.
constexpr double kLeastGain = 1.05;
constexpr double kLongestNs = 1e12;  // Of any time that comes off the wire.
// Times of about a round trip differ by chance.
constexpr int kRoundTripsOfJitter = 2;

// Those that send `node` something for the pieces that it owns, in order.
void find_senders(NodeId node, const Grid& grid, uint32_t pieces,
                  std::vector<Grid::Branch>& senders) {
  const NodeRange row = grid.hierarchy().nodes(grid.row_of(node));
  senders.clear();
  for (uint32_t piece = node - row.first; piece < pieces; piece += row.size())
    grid.append_branches(node, piece, senders);
  for (NodeId other = row.first; other < row.end; ++other) senders.push_back({other});
  std::ranges::sort(senders, {}, &Grid::Branch::node);
  senders.erase(std::ranges::unique(senders, {}, &Grid::Branch::node).begin(), senders.end());
}

// Finds the other nodes whose turnaround is over `limit`, except those that this one holds up.
// Backpressure from a slow link can make others seem slow too. The cause is then the node with a
// queue in front of its link, or if the senders have kept that short and the whole row is slow, the
// one that is clearly slowest.
void find_slow_by_themselves(const Relief::Entry& entry, const Operation& operation, Duration limit,
                             Duration round_trip, std::vector<Warning>& slow) {
  slow = entry.warnings;
  std::erase_if(slow, [&](const Warning& other) { return other.turnaround <= limit; });
  const uint32_t other_owners = operation.plan.row_nodes - 1 - entry.pace.others_declined;
  if (!entry.own_warning || slow.empty()) return;
  std::ranges::sort(slow, {}, &Warning::queue_delay);
  const Duration long_queue = 2 * slow[(slow.size() - 1) / 2].queue_delay + round_trip / 4;
  const Warning& own = *entry.own_warning;
  const auto is_congested = [&](const Warning& node) { return node.queue_delay > long_queue; };
  if (is_congested(own)) {
    std::erase_if(slow, std::not_fn(is_congested));
  } else if (slow.size() >= kMostOfARow * other_owners && !is_congested(slow.back())) {
    // Paused senders look like a queue to all their receivers, but the cause has its own on top.
    const bool longest_queue = own.queue_delay > std::max(slow.back().queue_delay, 2 * round_trip);
    const Duration worst = std::ranges::max(slow, {}, &Warning::turnaround).turnaround;
    if (longest_queue || own.turnaround > kClearlySlower * worst) slow.clear();
  }
}

}  // namespace

bool Relief::is_eligible(Algorithm algorithm, const OpContext& context) {
  const Operation& operation = context.operation();
  return context.mechanisms().allows(Mechanism::kSlowRelief) && follows_arrivals(algorithm) &&
         operation.call.kind == Kind::kAllreduce && operation.is_bulk() &&
         !operation.is_butterfly() && operation.plan.row_nodes > 2 &&
         2 * operation.piece_count() > operation.plan.row_nodes;
}

std::span<const NodeId> Relief::handle_entry(const OpContext& context, Entry& entry) {
  entry.number = ++entered_;
  std::erase_if(others_, [&](const Declined& other) { return other.lease.end <= entered_; });
  declined_.clear();
  if (own_.covers(entered_)) declined_.push_back(context.self());
  for (const auto& [node, lease] : others_) {
    if (lease.covers(entered_)) declined_.push_back(node);
  }
  return declined_;
}

// Every lease is true, so it does not matter if an older one replaces a newer.
void Relief::handle_lease(NodeId from, Lease lease) {
  std::erase_if(others_, [&](const Declined& other) { return other.node == from; });
  others_.push_back({from, lease});
}

void Relief::handle_warning(const OpContext& context, Entry& entry, Warning warning) {
  if (entry.warnings.size() < context.operation().plan.row_nodes &&
      warning.turnaround > Duration::zero() && warning.turnaround.count() < kLongestNs)
    entry.warnings.push_back({warning.turnaround, std::clamp(warning.queue_delay, Duration::zero(),
                                                             warning.turnaround)});
}

void Relief::handle_report(OpContext& context, Entry& entry, const Pace& pace, Observation& seen) {
  entry.pace = pace;
  if (pace.turnaround > Duration::zero())
    seen.paces = {static_cast<uint64_t>(pace.turnaround.count()),
                  static_cast<uint64_t>(pace.folding.count()), 1};
  // Slow nodes draw the higher lots: late ones are reported in other ways too.
  const uint8_t lot = 1 + mix(context.seq(), context.self()) % 127;
  if (pace.late) seen.relieved = {context.self(), 0, lot, Cause::kLate};
  if (pace.declined) {
    seen.relieved = {context.self(), found_.slowdown_percent, static_cast<uint8_t>(128 + lot),
                     found_.cause};
  }
  if (entry.number == 0) return;
  const Duration queue_delay = take_mean_queue_delay();
  const Duration limit = warn_above_[size_class(context.operation().bytes())];
  if (pace.declined || limit <= Duration::zero() || pace.turnaround <= limit) return;
  entry.own_warning = {pace.turnaround, queue_delay};
  const Grid grid(context.layout().node_count(), context.operation().plan);
  const NodeRange row = grid.hierarchy().nodes(grid.row_of(context.self()));
  for (NodeId node = row.first; node < row.end; ++node) {
    if (node != context.self()) context.tell(node, *entry.own_warning);
  }
}

void Relief::handle_commit(OpContext& context, const Entry& entry, const Observation& seen,
                           Duration round_trip) {
  const Observation::Paces& all = seen.paces;
  const Pace& pace = entry.pace;
  if (pace.turnaround <= Duration::zero() || all.nodes < 2) return;
  const auto mean_of_others = [&](uint64_t total_ns, Duration own) {
    return std::clamp((1.0 * total_ns - own.count()) / (all.nodes - 1), 1.0, kLongestNs);
  };
  const Operation& operation = context.operation();
  const double usual_ns = mean_of_others(all.turnaround_ns, pace.turnaround);
  const double jitter_ns = kRoundTripsOfJitter * round_trip.count();
  const auto slowdown_of = [&](Duration time) {
    return (time.count() + jitter_ns) / (usual_ns + jitter_ns);
  };
  const Duration limit(std::llround(break_even(operation, 1) * (usual_ns + jitter_ns) - jitter_ns));
  warn_above_[size_class(operation.bytes())] = limit;

  const double slowdown = slowdown_of(pace.turnaround);
  find_slow_by_themselves(entry, operation, limit, round_trip, slow_);
  std::vector<double>& others = slowdowns_;
  others.clear();
  for (const Warning& other : slow_) others.push_back(slowdown_of(other.turnaround));
  std::ranges::sort(others, std::greater());
  const double gain =
      gain_of_declining(operation, slowdown, others, pace.others_declined) / kLeastGain;
  if (!should_decline(entry,
                      {gain, slowdown, others.empty() ? 1 : others.front(), seen.since_arrival}))
    return;

  const double more_folding_ns =
      pace.folding.count() - mean_of_others(all.folding_ns, pace.folding);
  const bool mostly_cores = 2 * more_folding_ns > pace.turnaround.count() - usual_ns;
  found_ = {.slowdown_percent = static_cast<uint16_t>(std::min(100 * slowdown, 1e4)),
            .cause = mostly_cores ? Cause::kSlowCores : Cause::kSlowLink};
  renew(context, entry.number);
}

// The gain is only an estimate. A lease has failed if the row has not come at least halfway back to
// the others' pace, or if the operation takes longer than the one before the lease.
bool Relief::should_decline(const Entry& entry, const Sample& sample) {
  if (entry.number < own_.end) {
    if (!entry.pace.declined) return sample.gain > 1;
    const double halfway = std::max(kBusySubstitute, (1 + before_lease_.slowdown) / 2);
    if (sample.worst_other > halfway || sample.took > kHarm * before_lease_.took) return false;
    resting_until_ = rest_ = 0;
    return sample.gain > 1;
  }
  if (entry.pace.others_declined == 0) unrelieved_ = sample;
  // A slow substitute would make its neighbour's lease fail, so it cannot wait for more evidence.
  const bool follows =
      entry.pace.others_declined > 0 && sample.gain > 1 && sample.slowdown > kBusySubstitute;
  const bool is_slow = test_.add(sample.gain, sample.slowdown) || follows;
  if (!is_slow || !entry.own_warning || entry.number < resting_until_) return false;
  before_lease_ = sample;
  // A neighbour's lease may be doing harm just now, and must not make this one look good.
  if (kSameSlowdown * unrelieved_.slowdown >= sample.slowdown)
    before_lease_.took = std::min(sample.took, unrelieved_.took);
  rest_ = std::clamp(kRestGrowth * rest_, kShortestRest, kLongestRest);
  resting_until_ = entry.number + rest_;
  return true;
}

void Relief::renew(OpContext& context, uint64_t number) {
  if (number > own_.end + kShortestLease || slow_since_ == 0) slow_since_ = number;
  const uint64_t length = std::clamp(3 * (number - slow_since_), kShortestLease, kLongestLease);
  // Operations that are in flight together are entered before any of them is measured.
  const uint64_t in_flight = entered_ - number;
  if (own_.end <= entered_ + 1 + length / 2 + in_flight) decline(context, length + in_flight);
}

void Relief::decline(OpContext& context, uint64_t operations) {
  context.mechanisms().count(Mechanism::kSlowRelief);
  const uint64_t next = entered_ + 1;
  own_ = {own_.end < next ? next : own_.first, std::max(own_.end, next + operations)};
  const Operation& operation = context.operation();
  const Grid grid(context.layout().node_count(), operation.plan);
  find_senders(context.self(), grid, operation.piece_count(), senders_);
  for (const Grid::Branch& sender : senders_) {
    if (sender.node != context.self()) context.tell(sender.node, own_);
  }
}

}  // namespace lc::protocol
