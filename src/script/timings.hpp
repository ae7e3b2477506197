#pragma once

// Who was late, and how long a round trip takes. That travels with the reports and with the first
// witness's vote, so every outcome of an agreement that counts ranks has a Timing beside its value.
// All nodes commit on the same bytes, and so learn the same (protocol/plan/learner.hpp).
//
// These are the steps, for any Buffers. Only the Observation goes on the wire. The time that a
// report waits for a late rank is what shows that rank to be late, so whoever keeps an early
// message notes when it came.

#include "protocol/core/ledger.hpp"
#include "script/script.hpp"

namespace lc::script {

struct Timing {
  protocol::Observation seen;
  Time at{};  // When this node made or received it. Its durations count back from then.
};

constexpr bool has_timing(const Row& row) {
  return row.label.topic == Topic::kAgreement && row.ranks > 0;
}

// `arrivals` are the local ranks', the last of which has entered at `entered`.
Timing time_report(Time now, Time entered, const protocol::Arrivals& arrivals,
                   const protocol::Ledger& ledger, bool has_pieces = false);

// For a row that sums or rounds.
class TimingSum {
 public:
  void add(const Timing& addend) { observer_.add(addend.at, addend.seen); }
  Timing at(Time now) const { return {observer_.at(now), now}; }

 private:
  protocol::Observer observer_;
};

// Before the ledger commits `seq`. `report` is this node's own, and `decision` the commit's.
void time_commit(Time now, Seq seq, const Row& commit, const Timing& report, const Timing& decision,
                 protocol::Ledger& ledger);

}  // namespace lc::script
