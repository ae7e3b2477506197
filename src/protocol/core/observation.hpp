#pragma once

#include <algorithm>
#include <optional>

#include "protocol/core/arrivals.hpp"

namespace lc::protocol {

// Timings of one operation. They are piggybacked on the reports and on the commit, so they cost no
// extra message and every node ends up with the same figures. All are durations, since the nodes'
// clocks differ.
struct Observation {
  static constexpr Duration kUnknown = Duration::max();

  // Since the last rank arrived at the call, less the time that the reports spent on the wire. In a
  // commit, this is how much of the operation no lateness could hide.
  Duration since_arrival = kUnknown;
  // Between two nodes: the quickest that any has lately seen its report come back as a commit, for
  // each two hops of the way.
  Duration round_trip = kUnknown;
  // Summed over the nodes that have measured one: see schedule/pace.hpp.
  struct Paces {
    uint64_t turnaround_ns = 0;
    uint64_t folding_ns = 0;
    uint64_t nodes = 0;
  } paces;

  // These only inform the user.
  // One of the nodes that others did work for. The one with the highest lot is kept, so all get
  // their turn.
  struct Relieved {
    enum class Cause : uint8_t { kNone, kLate, kSlowLink, kSlowCores };

    NodeId node = 0;
    uint16_t slowdown_percent = 0;  // Its turnaround, when last judged slow, against the others'.
    uint8_t lot = 0;
    Cause cause = Cause::kNone;
  } relieved;
  Arrivals arrivals;
  // The longest that payloads have waited in front of any node's link since the operation before.
  struct Queue {
    Duration delay{0};
    uint64_t node = 0;
  } queue;
  // A link on which a frame has been damaged since the operation before, if the two differ.
  struct Link {
    NodeId from = 0;
    NodeId to = 0;
  } damaged;
  // The most that any node has measured: see LinkProfile. Zero if none has.
  uint64_t sends_in_hop = 0;

  bool plausible() const { return since_arrival.count() >= 0 && round_trip.count() >= 0; }
};

// Merges observations, and ages them while they wait on a node.
class Observer {
 public:
  void add(Time now, const Observation& seen) {
    if (!seen.plausible()) return;
    last_arrival_ = std::max(last_arrival_, now - std::min(seen.since_arrival, kLongest));
    round_trip_ = std::min(round_trip_, seen.round_trip);
    paces_ = {paces_.turnaround_ns + seen.paces.turnaround_ns,
              paces_.folding_ns + seen.paces.folding_ns, paces_.nodes + seen.paces.nodes};
    if (seen.relieved.lot > relieved_.lot) relieved_ = seen.relieved;
    const Arrivals more = seen.arrivals.shifted(now);
    arrivals_ = arrivals_ ? merge(*arrivals_, more) : more;
    if (seen.queue.delay > queue_.delay) queue_ = seen.queue;
    if (seen.damaged.from != seen.damaged.to) damaged_ = seen.damaged;
    sends_in_hop_ = std::max(sends_in_hop_, seen.sends_in_hop);
  }
  Observation at(Time now) const {
    return {last_arrival_ == Time::min() ? Observation::kUnknown : now - last_arrival_,
            round_trip_,
            paces_,
            relieved_,
            arrivals_.value_or(Arrivals{}).shifted(-now),
            queue_,
            damaged_,
            sends_in_hop_};
  }

 private:
  static constexpr Duration kLongest = std::chrono::hours(24);

  Time last_arrival_ = Time::min();
  Duration round_trip_ = Observation::kUnknown;
  Observation::Paces paces_;
  Observation::Relieved relieved_;
  std::optional<Arrivals> arrivals_;
  Observation::Queue queue_;
  Observation::Link damaged_;
  uint64_t sends_in_hop_ = 0;
};

}  // namespace lc::protocol
