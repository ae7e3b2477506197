#include "protocol/plan/learner.hpp"

namespace lc::protocol {

Learner::Learner(const Layout& layout, Ledger& ledger, const Tuning& tuning, Algorithm algorithm,
                 std::optional<Duration> forced_threshold)
    : layout_(layout),
      ledger_(ledger),
      algorithm_(algorithm),
      scripted_(tuning.scripted),
      late_threshold_(forced_threshold),
      forecast_(layout),
      selector_(layout, tuning) {}

// A script counts from the arrival at its own operation, and the selector wants the whole call.
void Learner::follow(Seq seq, const Operation& operation, CommStats& stats) {
  Observation seen = ledger_.observation(seq);
  const Duration stride = seen.arrivals.shifted(Duration(0)).stride;
  call_age_ = operation.first == 0 ? Duration(0) : std::min(call_age_ + stride, Arrivals::kLongest);
  if (scripted_.covers(operation))
    seen.since_arrival = std::min(seen.since_arrival, Arrivals::kLongest) + call_age_;
  learn(operation, seen);
  record_choices(seq);
  keep_stats(operation, seen, stats);
}

void Learner::learn(const Operation& operation, const Observation& seen) {
  if (!is_agreed(algorithm_) || !seen.plausible()) return;
  late_threshold_.observe(seen.round_trip);
  if (!follows_arrivals(algorithm_)) return;
  selector_.observe(operation, seen, late_threshold_.round_trip());
  if (ledger_.mechanisms().allows(Mechanism::kStragglerAsRoot)) forecast_.observe(operation, seen);
}

void Learner::keep_stats(const Operation& operation, const Observation& seen,
                         CommStats& stats) const {
  if (!is_agreed(algorithm_)) return;
  stats.add(layout_, seen, late_threshold_.get());
  stats.note_choice(operation, selector_);
}

}  // namespace lc::protocol
