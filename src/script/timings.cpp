#include "script/timings.hpp"

namespace lc::script {

Timing time_report(Time now, Time entered, const protocol::Arrivals& arrivals,
                   const protocol::Ledger& ledger, bool has_pieces) {
  return {{.since_arrival = std::max(now - entered, Duration(0)),
           .round_trip = ledger.round_trip(),
           .paces = has_pieces ? ledger.link_health().take_paces() : protocol::Observation::Paces{},
           .arrivals = arrivals.shifted(-now)},
          now};
}

// Only the node that reports last waits for nothing but the hops, so the least sample counts.
void time_commit(Time now, Seq seq, const Row& commit, const Timing& report, const Timing& decision,
                 protocol::Ledger& ledger) {
  ledger.record_observation(seq, decision.seen);
  if (ledger.mechanisms().allows(protocol::Mechanism::kSlowRelief))
    ledger.link_health().compare(report.seen.paces, decision.seen.paces);
  if (commit.hops > 0) ledger.note_round_trip(2 * (now - report.at) / commit.hops);
}

}  // namespace lc::script
