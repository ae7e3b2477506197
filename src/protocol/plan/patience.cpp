#include "protocol/plan/patience.hpp"

#include <bit>

#include "protocol/plan/planner.hpp"

namespace lc::protocol {

namespace {
constexpr int kLeastCallsOfEight = 4;
// A little more than a link of 10 Gb/s can seem to carry. One core keeps up with that.
constexpr double kLeastGbit = 12;
}  // namespace

void PatienceRule::observe(const Operation& operation, const Observation& seen) {
  const std::optional<size_t> size = straggler_class(operation);
  if (!size || operation.elements().end() != operation.call.count) return;
  const Arrivals arrivals = seen.arrivals.shifted({});
  const Duration margin = arrivals.after_nodes;
  const Duration exposed = std::min(seen.since_arrival, Arrivals::kLongest);
  // If two nodes are late, their sums ahead wait for this long. They should still be in time.
  const Duration for_answers = std::max(exposed / 2, margin / 4);
  const bool could_pay = 4 * margin >= 3 * exposed && arrivals.after_first - margin <= for_answers;
  History& history = histories_[*size];
  history.could_pay = history.could_pay << 1 | could_pay;
  if (could_pay) history.patience = {.for_rank = exposed / 16, .for_answers = for_answers};
}

std::optional<Patience> PatienceRule::patience_for(const Operation& operation,
                                                   const LinkProfile& link) const {
  const std::optional<size_t> size = straggler_class(operation);
  if (!size || std::popcount(histories_[*size].could_pay) < kLeastCallsOfEight ||
      link.surely_slower_than(kLeastGbit))
    return std::nullopt;
  return histories_[*size].patience;
}

}  // namespace lc::protocol
