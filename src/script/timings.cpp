#include "script/timings.hpp"

namespace lc::script {

Timing time_report(Time now, Time entered, const protocol::Arrivals& arrivals,
                   const protocol::Ledger& ledger) {
  return {{.since_arrival = std::max(now - entered, Duration(0)),
           .round_trip = ledger.round_trip(),
           .arrivals = arrivals.shifted(-now)},
          now};
}

// Only the node that reports last waits for nothing but the hops, so the least sample counts.
void time_commit(Time now, Seq seq, const Row& commit, const Timing& report, const Timing& decision,
                 protocol::Ledger& ledger) {
  ledger.record_observation(seq, decision.seen);
  if (commit.hops > 0) ledger.note_round_trip(2 * (now - report.at) / commit.hops);
}

}  // namespace lc::script
