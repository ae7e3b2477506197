#include "protocol/recovery/coordinator.hpp"

#include "base/hash.hpp"
#include "protocol/recovery/blame.hpp"
#include "protocol/recovery/roll.hpp"

namespace lc::protocol::recovery {

namespace {

bool needs_roll_call(const RecoveryState& known) {
  const lc_cause cause = known.complaint.cause;
  return cause == LC_CAUSE_LOST || cause == LC_CAUSE_NONE;
}

// Whether all ranks that have not answered are suspects already, so that waiting longer would
// change nothing.
bool only_suspects_absent(const RecoveryState& known, const Membership& member) {
  const std::vector<Rank>& named = known.complaint.blamed;
  const auto absent_suspects = std::ranges::count_if(
      named, [&](Rank rank) { return !known.present.contains(place_of(rank, *member.layout)); });
  return !named.empty() && known.present.size() + absent_suspects == member.layout->rank_count() &&
         (absent_suspects == 0 || !links_contradict_complaint(known, member));
}

// The same for whole nodes, and for ranks that are gone. An accuser that is absent may itself be
// the one that is cut off. A connection's end counts only after its peer has had time to answer.
bool only_singled_out_absent(const RecoveryState& known, const Layout& layout) {
  const auto is_absent = [&](NodeId node) { return lacks_node(known.present, node, layout); };
  RankSet accounted = known.present;
  for (const NodeId node : known.accusations.singled_out()) {
    if (node >= layout.node_count() || !is_absent(node)) continue;
    for (const Side side : kSides) {
      if (is_absent(beside(node, side, layout.node_count()))) return false;
    }
    for (const Rank rank : layout.ranks_on(node)) accounted.insert(place_of(rank, layout));
  }
  if (known.urgent) {
    for (const Rank rank : known.gone.ascending()) accounted.insert(place_of(rank, layout));
  }
  return known.present.size() < layout.rank_count() && accounted.size() == layout.rank_count();
}

// Whether all that are absent share a node with a rank that is suspected or gone, and so are no
// bystanders.
bool only_struck_nodes_absent(const RecoveryState& known, const Membership& member) {
  const Layout& layout = *member.layout;
  RankSet accounted = known.present;
  for (const NodeId node : struck_nodes(known, member)) {
    for (const Rank rank : layout.ranks_on(node)) accounted.insert(place_of(rank, layout));
  }
  return accounted.size() == layout.rank_count();
}

bool in_first_round(const RecoveryState& known) {
  return round_of(known.ballot) == 1 && known.proposed == 0;
}

bool open_ballot(RecoveryState& known, Rank owner) {
  known.ballot = ballot_after(known.ballot, owner);
  known.promised = 0;
  return true;
}

}  // namespace

bool Coordinator::step(RecoveryState& known, bool may_start_ballot, Time now, Time deadline,
                       bool shares_doubt, Time stalls_end) {
  const Overlay overlay = member_.overlay();
  if (!roll_call_timed_from_ && known.urgent && overlay.is_majority(known.awake))
    roll_call_timed_from_ = now;
  if (known.present.size() > answers_) {
    answers_ = known.present.size();
    answered_at_ = now;
  }
  if (answers_ > 0) longest_lull_ = std::max(longest_lull_, now - answered_at_);
  if (may_start_ballot && may_open_early(known)) return open_ballot(known, member_.self);
  const bool own_ballot = known.ballot != 0 && owner_of(known.ballot) == member_.self;
  const bool is_ready = ready(known, now, deadline, stalls_end);
  if (own_ballot && in_first_round(known) && (is_ready || is_about_to_close(now, deadline)) &&
      !roll_is_complete(known))
    return open_ballot(known, member_.self);
  if (!is_ready) return false;
  if (own_ballot && known.proposed < known.ballot && overlay.is_majority(known.promised)) {
    if (!shares_doubt && would_strand_survivors(known, deadline - now)) return false;
    known.propose(known.ballot,
                  known.proposed != 0 ? known.proposal : make_verdict(known, shares_doubt));
    return true;
  }
  return ballot_due(known, now) && may_start_ballot && open_ballot(known, member_.self);
}

void Coordinator::note_round_trip(NodeId node, Duration round_trip) {
  if (round_trips_.empty()) first_round_trip_ = round_trip;
  round_trips_.try_emplace(node, round_trip);
}

void Coordinator::restart_timers() {
  roll_call_timed_from_.reset();
  awaited_ballot_.reset();
  longest_lull_ = Duration(0);
}

// Acceptors open ballots before other nodes do. One behind a queue leaves that to the rest, if it
// needs them at all: it cannot see their ballot yet, and would wait long for its own promises.
bool Coordinator::goes_first() const {
  const Seats seat = member_.overlay().seat_of(member_.node());
  return seat != 0 && (member_.overlay().is_majority(seat) ||
                       member_.board().link().lag.load() < timing_.lagging);
}

// A ballot opens early only once the recovery is urgent, or its promises could be stale when used.
// Another acceptor must have been heard from too, since a node that cannot receive could not use
// them.
bool Coordinator::may_open_early(const RecoveryState& known) const {
  const Seats seat = member_.overlay().seat_of(member_.node());
  return known.ballot == 0 && known.urgent && known.awake != seat && goes_first();
}

bool Coordinator::roll_is_complete(const RecoveryState& known) const {
  return !needs_roll_call(known) || only_suspects_absent(known, member_) ||
         only_singled_out_absent(known, *member_.layout);
}

// The new promises then come in during the roll call's last moments.
bool Coordinator::is_about_to_close(Time now, Time deadline) const {
  return deadline - now <= timing_.time_for_ballot + timing_.heartbeat &&
         now - roll_call_timed_from_.value_or(now) >= timing_.heartbeat;
}

bool Coordinator::ready(const RecoveryState& known, Time now, Time deadline,
                        Time stalls_end) const {
  if (known.proposed != 0) return true;
  if (!member_.overlay().is_majority(known.awake) || !known.safe_last_success()) return false;
  if (needs_roll_call(known) && may_be_cut(known.present, *member_.layout)) return false;
  // Once errors have been returned there is no hurry, and the network may be why.
  const Duration slow =
      known.abandoned() ? std::min(2 * first_round_trip_, timing_.longest_queue) : Duration(0);
  const bool time_is_short = deadline - now <= timing_.time_for_ballot;
  const Duration lasts =
      time_is_short ? timing_.shortest_roll_call : std::max(timing_.roll_call, slow);
  const Duration lull = known.abandoned() && !time_is_short ? timing_.silence : timing_.heartbeat;
  return roll_is_complete(known) ||
         (now - roll_call_timed_from_.value_or(now) >= lasts && longest_lull_ >= lull &&
          (now >= stalls_end || only_struck_nodes_absent(known, member_)));
}

// Promises and acceptances reach everyone, so a new ballot helps only when the owner of the last
// one has its promises and fails to propose. Ranks that can send but not hear never see that, and
// so cannot keep spoiling the ballots of the others. The first round's owner may have missed the
// roll call, and is then not waited for.
bool Coordinator::ballot_due(const RecoveryState& known, Time now) {
  const Overlay overlay = member_.overlay();
  const bool stuck = known.proposed < known.ballot && overlay.is_majority(known.promised);
  if (known.ballot != 0 && !stuck) return false;
  if (std::exchange(awaited_ballot_, known.ballot) != known.ballot) awaited_since_ = now;

  Duration wait = goes_first() ? Duration(0) : timing_.head_start;
  const int jitter_percent = mix(member_.self, known.ballot) % 50;
  const Rank owner = owner_of(known.ballot);
  if (stuck &&
      (!in_first_round(known) || known.present.contains(place_of(owner, *member_.layout)))) {
    wait += ballot_timeout(known) * (100 + jitter_percent) / 100;
  }
  return now - awaited_since_ >= wait;
}

// The promises may reach the owner a hop after they reach this rank, and its proposal takes
// another. Queues differ, so it is the round trip to the owner that counts, where it is known, and
// half as much again, because it was measured only once. In overtime it grows with each round, so
// that rival ballots come to an end on a network of any speed.
Duration Coordinator::ballot_timeout(const RecoveryState& known) const {
  const auto found = round_trips_.find(member_.layout->node_of(owner_of(known.ballot)));
  const Duration round_trip = found == round_trips_.end() ? first_round_trip_ : found->second;
  return std::clamp(round_trip * 3 / 2, timing_.stalled_ballot, timing_.longest_stalled_ballot) *
         (known.abandoned() ? round_of(known.ballot) + 1 : 1);
}

// If a proposal cannot be decided in time, all ranks fail what they have not seen commit, and none
// may go on from a verdict that lets it succeed. One that is made in overtime allows for that.
bool Coordinator::would_strand_survivors(const RecoveryState& known, Duration time_left) const {
  if (known.proposed != 0 || known.safe_last_success() == known.committed) return false;
  const Overlay overlay = member_.overlay();
  const Duration lag = member_.board().link().lag;
  return lag >= timing_.lagging && time_left < 2 * lag &&
         !overlay.is_majority(overlay.seat_of(member_.node()));
}

// A verdict that blames nobody lets all ranks try again. Once that gets them no further than the
// last time, they are stopped, or they would try for ever.
Verdict Coordinator::make_verdict(const RecoveryState& known, bool shares_doubt) const {
  const Seq last = *known.safe_last_success();
  Verdict verdict{last, !known.abandoned(), known.complaint,
                  shares_doubt ? std::min(last, known.abandoned_after) : last};
  if (!needs_roll_call(known)) return verdict;
  verdict.complaint = assign_blame(known, member_);
  if (verdict.complaint.blamed.empty() && member_.retried_after == last) {
    verdict.binding = false;
    verdict.shrink_after.reset();
  }
  return verdict;
}

}  // namespace lc::protocol::recovery
