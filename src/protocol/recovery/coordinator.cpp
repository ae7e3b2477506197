#include "protocol/recovery/coordinator.hpp"

#include "base/hash.hpp"

namespace lc::protocol::recovery {

namespace {

bool needs_roll_call(const Knowledge& known) {
  const lc_cause cause = known.complaint.cause;
  return !known.abandoned && (cause == LC_CAUSE_LOST || cause == LC_CAUSE_NONE);
}

// Whether waiting longer could clear nobody who is not under suspicion anyway.
bool only_suspects_absent(const Knowledge& known, uint32_t rank_count) {
  const std::vector<Rank>& suspects = known.complaint.blamed;
  const auto absent_suspects =
      std::ranges::count_if(suspects, [&](Rank rank) { return !known.present.contains(rank); });
  return !suspects.empty() && known.present.size() + absent_suspects == rank_count;
}

}  // namespace

bool Coordinator::step(Knowledge& known, bool may_start_ballot, Time now) {
  const Overlay overlay = member_.overlay();
  if (!last_call_at_ && known.urgent && overlay.is_majority(known.awake)) last_call_at_ = now;
  if (!ready(known, now)) return false;

  const bool own_ballot = known.ballot != 0 && owner_of(known.ballot) == member_.self;
  if (own_ballot && known.proposed < known.ballot && overlay.is_majority(known.promised)) {
    known.propose(known.ballot, known.proposed != 0 ? known.proposal : make_verdict(known));
    return true;
  }
  if (!ballot_due(known, now) || !may_start_ballot) return false;
  known.ballot = ballot_after(known.ballot, member_.self);
  known.promised = 0;
  return true;
}

void Coordinator::restart_timers() {
  last_call_at_.reset();
  awaited_ballot_.reset();
}

bool Coordinator::ready(const Knowledge& known, Time now) const {
  if (known.proposed != 0) return true;
  if (!member_.overlay().is_majority(known.awake) || !known.safe_last_success()) return false;
  return !needs_roll_call(known) || only_suspects_absent(known, member_.layout->rank_count()) ||
         now - last_call_at_.value_or(now) >= timing_.roll_call;
}

// Promises and acceptances reach everyone, so a new ballot helps only when the owner of the last
// one has its promises and fails to propose. Ranks that can send but not hear never see that, and
// so cannot keep spoiling the ballots of the others.
bool Coordinator::ballot_due(const Knowledge& known, Time now) {
  const Overlay overlay = member_.overlay();
  const bool stuck = known.proposed < known.ballot && overlay.is_majority(known.promised);
  if (known.ballot != 0 && !stuck) return false;
  if (std::exchange(awaited_ballot_, known.ballot) != known.ballot) awaited_since_ = now;

  Duration wait = overlay.seat_of(member_.node()) != 0 ? Duration(0) : 2 * timing_.stalled_ballot;
  const int jitter_percent = mix(member_.self, known.ballot) % 50;
  if (stuck) wait += patience() + patience() * jitter_percent / 100;
  return now - awaited_since_ >= wait;
}

// The promises may reach the owner a hop after they reach this rank, and its proposal takes
// another. Half as much again, because the round trip that was measured is the quickest one.
Duration Coordinator::patience() const {
  return std::clamp(round_trip_.value_or(Duration(0)) * 3 / 2, timing_.stalled_ballot,
                    timing_.longest_stalled_ballot);
}

// Those who missed the roll call are to blame. If nobody did, a link is cut or a rank has come
// back, and the complaint names one end of the trouble.
Verdict Coordinator::make_verdict(const Knowledge& known) const {
  Verdict verdict{*known.safe_last_success(), !known.abandoned, known.complaint};
  if (!needs_roll_call(known)) return verdict;
  std::vector<Rank> absent;
  for (Rank rank = 0; rank < member_.layout->rank_count(); ++rank) {
    if (!known.present.contains(rank)) absent.push_back(rank);
  }
  if (!absent.empty() && absent != known.complaint.blamed) {
    verdict.complaint = {LC_CAUSE_LOST, std::move(absent), "no answer to the roll call"};
  }
  return verdict;
}

}  // namespace lc::protocol::recovery
