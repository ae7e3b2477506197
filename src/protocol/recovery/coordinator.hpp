#pragma once

// Closes the roll call, starts ballots and makes proposals. There is no election: any node's
// speaker starts a ballot when it is ready and sees none under way, and the highest ballot wins.
//
// The roll is *complete* when there is evidence against all who are absent. The first round of the
// ballot collects its promises during the roll call, and serves only for a complete roll. If the
// roll's time runs out instead, its owner starts another round, and makes up the proposal only once
// those promises are in. They bring the roll as a majority knows it, and slow answers with it, so a
// coordinator that was cut off for a while does not blame all those it failed to hear.

#include <map>

#include "protocol/recovery/membership.hpp"
#include "protocol/recovery/timing.hpp"

namespace lc::protocol::recovery {

class Coordinator {
 public:
  Coordinator(const Membership& member, const Timing& timing) : member_(member), timing_(timing) {}

  // Takes the next step that is due, if any, and returns whether that changed `known`.
  bool step(RecoveryState& known, bool may_start_ballot, Time now);
  // How long this node's first news took to come back from `node`. Only the first call for each
  // counts.
  void note_round_trip(NodeId node, Duration round_trip);
  // What this rank has timed so far means nothing, because it was paused.
  void restart_timers();

 private:
  bool may_open_early(const RecoveryState& known) const;
  bool roll_is_complete(const RecoveryState& known) const;
  bool ready(const RecoveryState& known, Time now) const;
  bool ballot_due(const RecoveryState& known, Time now);
  Duration late_threshold(Rank owner) const;
  Verdict make_verdict(const RecoveryState& known) const;

  const Membership& member_;
  const Timing& timing_;
  std::optional<Time> last_call_at_;  // Of the roll.
  std::map<NodeId, Duration> round_trips_;
  Duration first_round_trip_{0};
  std::optional<Ballot> awaited_ballot_;
  Time awaited_since_{};
};

}  // namespace lc::protocol::recovery
