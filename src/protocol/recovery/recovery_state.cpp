#include "protocol/recovery/recovery_state.hpp"

#include <algorithm>
#include <tuple>

#include "protocol/recovery/roll.hpp"

namespace lc::protocol::recovery {

namespace {

template <typename T>
bool assign(T& field, T value) {
  return std::exchange(field, value) != value;
}

template <typename T>
bool lift(T& field, T value) {
  return assign(field, std::max(field, value));
}

// A total order, so that merging is commutative. A mismatch or an abort comes before a loss, which
// is often its consequence.
bool explains_better(const Complaint& a, const Complaint& b) {
  const auto key = [](const Complaint& c) {
    return std::tuple<bool, bool, bool, lc_cause, const std::vector<Rank>&, const std::string&>(
        c.cause == LC_CAUSE_NONE, c.cause == LC_CAUSE_LOST, c.blamed.empty(), c.cause, c.blamed,
        c.detail);
  };
  return key(a) < key(b);
}

bool merge_facts(RecoveryState& into, const RecoveryState& from) {
  bool learned = lift(into.committed, from.committed);
  learned |= assign(into.ceiling, std::min(into.ceiling, from.ceiling));
  // Any frozen vote is safe. The lowest also fails what ranks without a quorum may have given up
  // on.
  if (from.voted)
    learned |= assign(into.voted, {std::min(into.voted.value_or(*from.voted), *from.voted)});
  learned |= lift(into.ended, from.ended);
  learned |= lift(into.urgent, from.urgent);
  learned |= lift(into.some_node_lags, from.some_node_lags);
  learned |= assign(into.abandoned_after, std::min(into.abandoned_after, from.abandoned_after));
  if (!lift(into.results_end, from.results_end)) return learned;
  into.results = from.results;
  return true;
}

bool merge_ballot(RecoveryState& into, const RecoveryState& from) {
  if (into.decided) return false;
  bool learned = lift(into.ballot, from.ballot);
  if (learned) into.promised = 0;
  if (from.ballot == into.ballot) learned |= assign(into.promised, into.promised | from.promised);
  if (from.decided || from.proposed > into.proposed) {
    into.propose(from.proposed, from.proposal);
    into.decided = from.decided;
    learned = true;
  }
  if (from.proposed == into.proposed)
    learned |= assign(into.accepted, into.accepted | from.accepted);
  return learned;
}

}  // namespace

bool RecoveryState::merge(const RecoveryState& other, uint32_t own_place) {
  // On a copy, since half a merge could pair a commit with the wrong results.
  RecoveryState next = *this;
  bool learned = merge_facts(next, other);
  learned |= merge_ballot(next, other);
  learned |= assign(next.awake, awake | other.awake);
  learned |= next.proposed == 0 && next.present.insert(other.present);
  cut_to_fit(next.present, own_place);
  learned |= next.proposed == 0 && next.accusations.insert(other.accusations);
  learned |= next.proposed == 0 && next.links.insert(other.links);
  learned |= next.proposed == 0 && assign(next.beset, beset | other.beset);
  learned |= next.proposed == 0 && lift(next.some_node_is_beset, other.some_node_is_beset);
  learned |= next.note_gone(other.gone);
  learned |= next.complain(other.complaint);
  *this = std::move(next);
  return learned;
}

bool RecoveryState::answer(uint32_t place, uint32_t own_place) {
  if (present.contains(place)) return false;
  RankSet next = present;
  next.insert(place);
  cut_to_fit(next, own_place);
  present = std::move(next);
  return true;
}

bool RecoveryState::complain(const Complaint& other) {
  if (proposed != 0 || !explains_better(other, complaint)) return false;
  complaint = Complaint(other);
  return true;
}

bool RecoveryState::note_gone(const RankSet& ranks) {
  RankSet next = gone;
  if (proposed != 0 || !next.insert(ranks)) return false;
  const std::vector<Rank> all = next.ascending();
  return assign(gone, RankSet(std::span(all).first(std::min(all.size(), kMostGone))));
}

bool RecoveryState::report(const BrokenLink& link, Seats reporters_seat) {
  if (proposed != 0) return false;
  bool learned = links.report(link);
  if (link.standing != BrokenLink::Standing::kBeset) return learned;
  learned |= assign(beset, beset | reporters_seat);
  return lift(some_node_is_beset, true) || learned;
}

void RecoveryState::propose(Ballot in_ballot, Verdict verdict) {
  proposed = in_ballot;
  proposal = std::move(verdict);
  accepted = 0;
  present = {};
  gone = {};
  accusations = {};
  links = {};
  beset = 0;
  some_node_is_beset = false;
  complaint = {LC_CAUSE_NONE};
}

std::optional<Seq> RecoveryState::safe_last_success() const {
  return committed == ceiling ? committed : voted;
}

Outcome RecoveryState::outcome(bool shares_doubt) const {
  Outcome outcome;
  outcome.last_success = decided ? proposal.last_success : committed;
  outcome.last_in_doubt = conclusive() || ceiling == committed ? 0 : ceiling;
  outcome.agreed = decided && proposal.binding;
  if (shares_doubt && !outcome.agreed) {
    outcome.given_up_after = abandoned_after;
    if (abandoned_after < outcome.last_success)
      outcome.last_in_doubt = std::max(outcome.last_in_doubt, outcome.last_success);
  }
  outcome.complaint = proposed != 0 ? proposal.complaint : complaint;
  if (outcome.complaint.cause == LC_CAUSE_NONE) {
    outcome.complaint = {LC_CAUSE_LOST, {}, "another rank has left the communicator"};
  }
  const size_t surplus = std::min<Seq>(results_end - outcome.last_success, results.size());
  outcome.results.assign(results.begin(), results.end() - surplus);
  return outcome;
}

bool RecoveryState::fits(uint32_t rank_count) const {
  const auto within = [&](const Complaint& c) {
    return c.blamed.empty() || c.blamed.back() < rank_count;
  };
  // No run comes near that many rounds, and the next must not wrap round.
  return round_of(ballot) < INT32_MAX && owner_of(ballot) < rank_count &&
         present.bound() <= rank_count && gone.bound() <= rank_count && within(complaint) &&
         within(proposal.complaint);
}

}  // namespace lc::protocol::recovery
