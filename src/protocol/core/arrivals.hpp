#pragma once

// When a set of ranks arrived at one operation. Each node summarises its own ranks, and the
// summaries are merged on their way up the report tree.
//
// The last rank's *margin* is how long after all the others it arrived. Without that rank the
// operation would have begun that much sooner, so the margin is what it cost. A rank that issues
// several operations in a row is late for all of them by the same delay, which must count only
// once. So the cost is capped by the rank's *stride*: the time since it entered the previous
// operation.
//
// Time that a rank has spent waiting for others elsewhere, as in a halo exchange over MPI, is
// *excused*. It counts as having arrived that much sooner, or it would hide the rank that it
// waited for.

#include <algorithm>

#include "base/types.hpp"

namespace lc::protocol {

struct Arrivals {
  static constexpr Duration kLongest = std::chrono::hours(24 * 365 * 10);

  Time last{0};  // On the wire, this is relative to the time of sending.
  Duration stride{0};
  Duration after_ranks = kLongest;  // The margin.
  Duration after_nodes = kLongest;  // The same, over the ranks of other nodes only.
  Duration after_first{0};
  // How long the last rank's node took to hold the result, if its ranks go on as soon as it does.
  Duration local_wait = kLongest;
  uint64_t rank = 0;

  Duration rank_cost() const { return std::min(after_ranks, longest_wait()); }
  Duration node_cost() const { return std::min(after_nodes, longest_wait()); }
  Duration longest_wait() const { return std::min(after_first, stride); }

  // Whatever came off the wire, arithmetic on the result cannot overflow.
  Arrivals shifted(Duration by) const {
    const auto bounded = [](Duration time) { return std::clamp(time, Duration(0), kLongest); };
    return {std::clamp(last, -kLongest, kLongest) + by,
            bounded(stride),
            bounded(after_ranks),
            bounded(after_nodes),
            bounded(after_first),
            bounded(local_wait),
            rank};
  }
};

// `a` and `b` are on one clock, and have no node in common.
inline Arrivals merge(Arrivals a, Arrivals b) {
  if (b.last > a.last) std::swap(a, b);
  const Duration gap = a.last - b.last;
  a.after_ranks = std::min(a.after_ranks, gap);
  a.after_nodes = std::min(a.after_nodes, gap);
  a.after_first = std::max(a.after_first, gap + b.after_first);
  return a;
}

}  // namespace lc::protocol
