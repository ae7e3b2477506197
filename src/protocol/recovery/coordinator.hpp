#pragma once

// Closes the roll call, starts ballots and makes proposals. There is no election: any node's
// speaker starts a ballot when it is ready and sees none under way, and the highest ballot wins.
//
// A ballot starts only after the roll call has closed, and the proposal is made up only once the
// promises are in. They bring the roll as a majority knows it, so a coordinator that was cut off
// for a while does not blame all those it failed to hear.

#include "protocol/recovery/membership.hpp"
#include "protocol/recovery/timing.hpp"

namespace lc::protocol::recovery {

class Coordinator {
 public:
  Coordinator(const Membership& member, const Timing& timing) : member_(member), timing_(timing) {}

  // Takes the next step that is due, if any, and returns whether that changed `known`.
  bool step(Knowledge& known, bool may_start_ballot, Time now);
  // How long this node's first news took to come back. Only the first call counts.
  void note_round_trip(Duration round_trip) { round_trip_ = round_trip_.value_or(round_trip); }
  // What this rank has timed so far means nothing, because it was paused.
  void restart_timers();

 private:
  bool ready(const Knowledge& known, Time now) const;
  bool ballot_due(const Knowledge& known, Time now);
  Duration patience() const;
  Verdict make_verdict(const Knowledge& known) const;

  const Membership& member_;
  const Timing& timing_;
  std::optional<Time> last_call_at_;  // Of the roll.
  std::optional<Duration> round_trip_;
  std::optional<Ballot> awaited_ballot_;
  Time awaited_since_{};
};

}  // namespace lc::protocol::recovery
