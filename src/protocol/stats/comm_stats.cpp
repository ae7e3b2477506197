#include "protocol/stats/comm_stats.hpp"

namespace lc::protocol {

using Cause = Observation::Relieved::Cause;

std::string_view RelievedNode::reason() const {
  return cause == Cause::kSlowLink    ? "slow link"
         : cause == Cause::kSlowCores ? "slow cores"
                                      : "late";
}

void CommStats::add(const Layout& layout, const Observation& seen, Duration round_trip) {
  late_threshold = round_trip;
  const Duration queued = std::clamp(seen.queue.delay, Duration(0), Arrivals::kLongest);
  // A report that stood in a queue makes its ranks look that much later.
  const Duration resolution = round_trip + queued;
  const Arrivals arrivals = seen.arrivals.shifted(Duration(0));
  if (arrivals.rank < layout.rank_count() && arrivals.longest_wait() > resolution) {
    waited = std::min(waited, Duration::max() / 4) + arrivals.longest_wait();
    if (arrivals.rank_cost() > resolution) late_ranks.add(arrivals.rank, arrivals.rank_cost());
    if (arrivals.node_cost() > resolution)
      late_nodes.add(layout.node_of(arrivals.rank), arrivals.node_cost());
  }
  if (seen.queue.node < layout.node_count() && queued > round_trip)
    queues.add(seen.queue.node, queued);
  const auto [from, to] = seen.damaged;
  if (from != to && std::max(from, to) < layout.node_count())
    damaged_links.add(uint64_t{from} << 32 | to, Duration(1));
  const Observation::Relieved& one = seen.relieved;
  if (one.cause != Cause::kNone && one.node < layout.node_count())
    relieved.add(static_cast<uint64_t>(one.cause) << 32 | one.node,
                 Duration(1 + one.slowdown_percent));
}

std::vector<RelievedNode> CommStats::relieved_nodes() const {
  std::vector<RelievedNode> nodes;
  for (const auto& [key, score, inherited] : relieved.rows()) {
    if (score.times == 0) continue;
    const double percent = 1.0 * score.total.count() / score.times - 1;
    nodes.push_back(
        {static_cast<NodeId>(key), static_cast<Cause>(key >> 32), score.times, percent / 100});
  }
  std::ranges::stable_sort(nodes, std::greater(), [](const RelievedNode& row) {
    return std::pair(row.cause != Cause::kLate, row.operations);
  });
  return nodes;
}

void CommStats::note_choice(const Operation& operation, const Selector& selector) {
  if (operation.call.kind != Kind::kAllreduce || !operation.is_bulk()) return;
  const uint64_t bytes = operation.call.count * operation.element_bytes();
  Choice& choice = choices[size_class(bytes)];
  choice.straggler_in_use = operation.plan.straggler < Plan::kAnyStraggler;
  if (choice.straggler_in_use) {
    choice.straggler = operation.plan.straggler;
    ++choice.with_straggler;
  }
  ++choice.operations;
  choice.bytes = bytes;
  choice.piece_bytes = operation.plan.piece_elements * operation.element_bytes();
  choice.row_nodes = operation.is_butterfly() ? 0 : operation.plan.row_nodes;
  choice.conditions = selector.conditions(operation);
}

}  // namespace lc::protocol
