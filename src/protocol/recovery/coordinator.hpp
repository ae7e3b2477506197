#pragma once

// The Paxos proposer: closes the roll call, starts ballots and makes proposals. There is no
// election. Any node's representative starts a ballot when it is ready and sees none under way, and
// the highest ballot wins.
//
// The roll call is *complete* when there is evidence against every rank that has not answered. The
// first ballot collects its promises during the roll call, and may be used only if that completes.
// If the roll call times out instead, the ballot's owner starts a new one, and builds its proposal
// only after the new promises are in. They carry a majority's view of who has answered, so a
// coordinator that was cut off for a while does not blame everyone it failed to hear. Nor does the
// roll call time out while answers keep coming, as they do on overloaded cores: a late verdict is
// better than one that blames healthy ranks.

#include <map>

#include "protocol/recovery/membership.hpp"
#include "protocol/recovery/timing.hpp"

namespace lc::protocol::recovery {

class Coordinator {
 public:
  Coordinator(const Membership& member, const Timing& timing) : member_(member), timing_(timing) {}

  // Takes the next step that is due, if any, and returns whether that changed `known`. This rank
  // `shares_doubt` as in RecoveryState::outcome. Nodes against which there is nothing else are not
  // blamed before the `stalls_end`.
  bool step(RecoveryState& known, bool may_start_ballot, Time now, Time deadline = kNever,
            bool shares_doubt = false, Time stalls_end = kLongAgo);
  // The round trip of this node's first gossip to `node`. Only the first call for each node counts.
  void note_round_trip(NodeId node, Duration round_trip);
  // What this rank has timed so far means nothing, because it was paused.
  void restart_timers();

 private:
  bool goes_first() const;
  bool may_open_early(const RecoveryState& known) const;
  bool roll_is_complete(const RecoveryState& known) const;
  bool is_about_to_close(Time now, Time deadline) const;
  bool ready(const RecoveryState& known, Time now, Time deadline, Time stalls_end) const;
  bool ballot_due(const RecoveryState& known, Time now);
  Duration ballot_timeout(const RecoveryState& known) const;
  bool would_strand_survivors(const RecoveryState& known, Duration time_left) const;
  Verdict make_verdict(const RecoveryState& known, bool shares_doubt) const;

  const Membership& member_;
  const Timing& timing_;
  std::optional<Time> roll_call_timed_from_;  // Once it is urgent and a majority is awake.
  uint32_t answers_ = 0;                      // To the roll call,
  Time answered_at_{};                        // and when the last of them came.
  Duration longest_lull_{0};  // Between them. A straggler after that does not keep the roll open.
  std::map<NodeId, Duration> round_trips_;
  Duration first_round_trip_{0};
  std::optional<Ballot> awaited_ballot_;
  Time awaited_since_{};
};

}  // namespace lc::protocol::recovery
