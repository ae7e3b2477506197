#include "protocol/tally.hpp"

namespace lc::protocol {

namespace {
// Listing the trials takes microseconds, so a search that has come to rest is seldom asked.
constexpr uint64_t kOperationsBetweenListings = 32;
}  // namespace

void Tally::add(const Layout& layout, const Observation& seen, Duration resolution) {
  patience = resolution;
  const Arrivals arrivals = seen.arrivals.shifted(Duration(0));
  if (arrivals.rank < layout.rank_count() && arrivals.longest_wait() > resolution) {
    waited = std::min(waited, Duration::max() / 4) + arrivals.longest_wait();
    if (arrivals.rank_cost() > resolution) late_ranks.add(arrivals.rank, arrivals.rank_cost());
    if (arrivals.node_cost() > resolution)
      late_nodes.add(layout.node_of(arrivals.rank), arrivals.node_cost());
  }
  if (seen.queue.node < layout.node_count() && seen.queue.delay > resolution)
    queues.add(seen.queue.node, std::min(seen.queue.delay, Arrivals::kLongest));
}

void Tally::note_choice(const Operation& operation, const Selector& selector) {
  if (operation.call.kind != Kind::kAllreduce || !operation.is_bulk()) return;
  Choice& choice = choices[size_class(operation.bytes())];
  if (++choice.operations % kOperationsBetweenListings != 0 && choice.settled) return;
  choice.bytes = operation.bytes();
  choice.settled = selector.settled(operation.bytes());
  std::vector<Selector::Trial> trials = selector.trials(operation.bytes());
  std::ranges::sort(trials, {},
                    [](auto& trial) { return std::pair(!trial.favourite, trial.exposed); });
  trials.resize(choice.trials.size());
  std::ranges::copy(trials, choice.trials.begin());
}

}  // namespace lc::protocol
