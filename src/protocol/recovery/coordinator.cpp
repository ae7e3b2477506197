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
  if (!roll_opened_at_ && overlay.is_majority(known.awake)) roll_opened_at_ = now;
  if (!ready(known, now)) return false;

  const bool own_ballot = known.ballot != 0 && owner_of(known.ballot) == member_.self;
  if (own_ballot && known.proposed < known.ballot && overlay.is_majority(known.promised)) {
    known.propose(known.ballot, known.proposed != 0 ? known.proposal : make_verdict(known));
    return true;
  }
  if (!ballot_due(known, now) || !may_start_ballot) return false;
  known.ballot = ballot_after(known.ballot, member_.self);
  known.promised = 0;
  ++ballots_started_;
  return true;
}

void Coordinator::restart_timers() {
  roll_opened_at_.reset();
  progress_at_.reset();
}

bool Coordinator::ready(const Knowledge& known, Time now) const {
  if (known.proposed != 0) return true;
  if (!roll_opened_at_ || !known.safe_last_success()) return false;
  return !needs_roll_call(known) || only_suspects_absent(known, member_.layout->rank_count()) ||
         now - *roll_opened_at_ >= (known.urgent ? timing_.urgent_roll_call : timing_.roll_call);
}

// A rank whose ballots keep failing may be one that can send but not hear. It backs off, so that it
// does not keep spoiling those of the others.
bool Coordinator::ballot_due(const Knowledge& known, Time now) {
  const auto progress = std::tuple(known.ballot, known.promised, known.proposed, known.accepted);
  if (std::exchange(progress_, progress) != progress || !progress_at_) progress_at_ = now;

  const Duration patience = timing_.stalled_ballot;
  const bool seated = member_.overlay().seat_of(member_.node()) != 0;
  Duration wait = seated ? Duration(0) : 2 * patience;
  if (known.ballot != 0) {
    const int jitter_percent = mix(member_.self, known.ballot) % 50;
    wait += patience * (1 + ballots_started_) + patience * jitter_percent / 100;
  }
  return now - *progress_at_ >= wait;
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
