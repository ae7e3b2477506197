#include "protocol/recovery/recovery.hpp"

namespace lc::protocol::recovery {

namespace {

void read_results(const Ledger& ledger, Seq last, RecoveryState& known) {
  Seq first = last + 1;
  for (size_t bytes = 0; first > 1 && last + 1 - first < kWindow; --first) {
    bytes += window_share(ledger.result(first - 1).size());
    if (bytes > kWindowResultBytes) break;
  }
  known.results_end = last;
  known.results.clear();
  for (Seq seq = first; seq <= last; ++seq) {
    const ByteView result = ledger.result(seq);
    known.results.emplace_back(result.begin(), result.end());
  }
}

bool add_seat(Seats& seats, Seats seat) {
  return (seat & ~std::exchange(seats, seats | seat)) != 0;
}

}  // namespace

RecoveryState read_commits(const Ledger& ledger) {
  RecoveryState known;
  known.committed = ledger.committed();
  read_results(ledger, known.committed, known);
  return known;
}

Recovery::Recovery(const Membership& member, const Timing& timing, Courier& courier,
                   const IsRunning& is_running, const RunningClock& clock, Time joined_at,
                   bool was_paused)
    : member_(member),
      timing_(timing),
      courier_(courier),
      is_running_(is_running),
      clock_(clock),
      board_(member.board()),
      gossip_(member, timing),
      excerpt_(member.self, *member.layout, gossip_.gap()),
      coordinator_(member, timing),
      deadline_(board_, timing, clock, joined_at),
      versions_read_(member.local_ranks().size()),
      started_at_(clock.now()),
      commit_gossiped_since_(started_at_),
      lease_seen_at_(started_at_),
      local_call_at_(started_at_),
      excuses_due_at_(started_at_ + timing.probe),
      was_paused_(was_paused) {
  deadline_.note_trouble(started_at_);
  member.ledger->freeze();
  const Ledger::Promises promises = member.ledger->promises();
  known_ = read_commits(*member.ledger);
  known_.ceiling = promises.acked;
  known_.awake = member.overlay().seat_of(member.node());
  if (member.layout->is_witness(member.node())) {
    known_.voted = promises.voted;
    read_results(*member.ledger, promises.voted, known_);
  }
}

void Recovery::complain(Complaint complaint, bool urgent) {
  complaint.detail.resize(std::min(complaint.detail.size(), Complaint::kMaxDetailBytes));
  if (!RankSet(complaint.blamed).can_be_encoded()) complaint.blamed.resize(RankSet::kMostRuns);
  learn(known_.complain(complaint));
  learn(urgent && !std::exchange(known_.urgent, true));
}

void Recovery::accuse(Side neighbour) {
  const NodeId node = member_.neighbour(neighbour);
  learn(known_.proposed == 0 && known_.accusations.insert(node, opposite(neighbour)));
}

void Recovery::report(const BrokenLink& link) {
  learn(known_.report(link, member_.overlay().seat_of(link.from)));
}

void Recovery::handle_gossip(Rank from, const StateGossip& gossip, Time now) {
  if (!gossip.state.fits(member_.layout->rank_count())) return;
  if (!gossip.state.links.fits(member_.layout->node_count())) return;
  // Of a state whose results are needed but were left out, only the alarm counts.
  const bool usable =
      !gossip.state.results.empty() || gossip.state.results_end <= known_.results_end;
  const bool learned = usable && take_in(gossip.state);
  learn(learned);
  results_held_[from] = gossip.state.results_end;
  const NodeId node = member_.layout->node_of(from);
  if (node == member_.node()) return;
  if (learned) board_.note_news();
  // The lag is an estimate. Added to every age, its error would grow with each exchange.
  const Duration lag = std::min(board_.link().lag.load(), timing_.longest_queue);
  const bool is_first_news = board_.lease() == 0;
  deadline_.note_trouble(gossip.age, is_first_news ? lag : Duration(0));
  // But the first to speak may have noticed late. Others' alarms are still on their way then.
  if (now - started_at_ < lag && lag > timing_.spare_for_lag)
    deadline_.note_likely_trouble(gossip.age, lag - timing_.spare_for_lag);
  if (gossip.archived) {
    gossip_.declined(from);
  } else {
    gossip_.heard(from, gossip.wants_reply);
    const int64_t lag_ms = int64_t{deadline_.age().real_ms} - gossip.age.real_ms;
    gossip_.note_lag(std::chrono::milliseconds(lag_ms), now);
  }
  if (gossip.state.conclusive()) informed_.insert(node);
  if ((gossip.state.awake & own_seat()) != 0) echoes_.push_back(node);
  if (gossip.wants_reply) awaiting_reply_.insert(from);
}

// A rank that cannot hear the majority gives up early, and may still be heard. It is absent from
// the roll and will be blamed, just as if it were cut off both ways, so its word must not keep the
// verdict from binding. That is set aside, as the network might have delayed it, until this rank
// has to share the doubt. If the sender comes to hear the majority, it says the same again.
bool Recovery::take_in(const RecoveryState& state) {
  const bool gave_up_alone =
      state.abandoned() && !state.conclusive() && !member_.overlay().is_majority(state.awake);
  if (!gave_up_alone || !heard_majority() || shares_doubt())
    return known_.merge(state, place(member_.self));
  set_aside_.merge(state, place(member_.self));
  return false;
}

// A rank that is merely late in joining is not lost.
void Recovery::handle_unknown_comm(Rank from) {
  gossip_.declined(from);
  excused_.insert(from);
}

// The alarm has not reached that node although it hears this one, so it is behind a queue. Waiting
// for its answer would make the verdict pass through that queue only after the alarm has.
void Recovery::handle_all_is_well(Rank from, Time now) {
  // By then, whatever has caused the alarm would show in a heartbeat, had it struck that node too.
  const Duration wait = known_.urgent ? timing_.overdue : timing_.roll_call;
  if (member_.is_local(from) || now - started_at_ < wait || known_.proposed != 0) return;
  for (const Rank rank : member_.layout->ranks_on(member_.layout->node_of(from))) {
    if (!withdrawn_.contains(rank)) excused_.insert(rank);
  }
  learn(!std::exchange(known_.some_node_lags, true));
}

void Recovery::handle_withdrawal(Rank from) {
  gossip_.declined(from);
  withdrawn_.insert(from);
  note_gone(from);
  complain({LC_CAUSE_LOST, {from}, "it takes no part in the shrink"}, false);
}

void Recovery::handle_own_pause(Time now) {
  started_at_ = now;
  commit_gossiped_since_ = now;
  was_paused_ = true;
  coordinator_.restart_timers();
}

Time Recovery::advance(Time now) {
  learn(std::exchange(interrupted_, true));
  const Time due_at = take_steps(now);
  interrupted_ = false;
  return due_at;
}

Time Recovery::take_steps(Time now) {
  take_back_set_aside();
  if (member_.ledger->committed() > known_.committed) {
    learn(known_.merge(read_commits(*member_.ledger)));
  }
  if (std::exchange(gossiped_commit_, known_.committed) != known_.committed)
    commit_gossiped_since_ = now;
  if (now - deadline_.began_at() >= timing_.silence) learn(!std::exchange(known_.urgent, true));
  for (const NodeId node : std::exchange(echoes_, {})) {
    coordinator_.note_round_trip(node, now - started_at_);
  }
  if (is_active()) hold_or_watch_lease(now);
  if (is_representative_ && is_active()) {
    excuse_starved_ranks(now);
    judge_local_pulses(now);
  }
  do {
    pool_with_node();
    if (known_.conclusive()) break;
    return_accusations();
    learn(sign() || advance_ballot(now));
  } while (unposted_);

  if (const uint64_t news = board_.news(); std::exchange(news_seen_, news) != news) news_at_ = now;
  if (excerpt_.follow(known_.present, now)) gossip_.tell_all_again();
  if (!known_.conclusive() && is_active() && now >= give_up_at()) {
    give_up();
    if (is_representative_) send(ranks_to_wake(now), true);  // The alarm may have come just now.
  }

  const bool active = !known_.conclusive() && is_active();
  std::vector<Rank> askers = std::exchange(awaiting_reply_, {}).ascending();
  std::erase_if(askers, [&](Rank rank) {
    return active && is_representative_ && gossip_.is_linked(member_.layout->node_of(rank));
  });
  send(askers, false);
  if (!active) return kNever;
  return std::min(
      {now + timing_.poll, give_up_at(), is_representative_ ? gossip_for_node(now) : kNever});
}

void Recovery::take_back_set_aside() {
  if (!shares_doubt() || !set_aside_.abandoned()) return;
  learn(known_.merge(set_aside_, place(member_.self)));
  set_aside_ = {};
}

bool Recovery::advance_ballot(Time now) {
  const bool stepped = coordinator_.step(known_, is_representative_ && is_active(), now,
                                         give_up_at(), shares_doubt(), roll_call_lasts_until());
  if (stepped) board_.note_news();
  return stepped;
}

void Recovery::give_up() {
  stage_ = Stage::kOnlyAnswers;
  // The representative may be lost with no time left to replace it, and a paused quorum must hear.
  first_to_know_ |= !known_.abandoned();
  take_back_set_aside();
  learn(known_.committed < known_.abandoned_after);
  known_.abandoned_after = std::min(known_.abandoned_after, known_.committed);
  pool_with_node();
}

void Recovery::begin_overtime(Time now) {
  stage_ = Stage::kOvertime;
  news_at_ = now;
  coordinator_.restart_timers();
}

// An orderly end goes only to partners, as no others wait for this process before they exit.
std::vector<Rank> Recovery::ranks_to_tell() const {
  std::vector<Rank> ranks;
  if (known_.ended) {
    ranks = member_.partners();
  } else if (is_representative_ || first_to_know_) {
    ranks = gossip_.contacts();
  }
  std::erase_if(ranks,
                [&](Rank rank) { return informed_.contains(member_.layout->node_of(rank)); });
  return ranks;
}

void Recovery::learn(bool learned) {
  changed_ |= learned;
  unposted_ |= learned;
}

// Ends with a pass over the board that began after all of `known_` was on it, and found nothing
// new.
void Recovery::pool_with_node() {
  read_board();
  if (!unposted_) return;
  post_news();
  read_board();
}

void Recovery::read_board() {
  read_answers();  // First, since what was posted before an answer must be known with it.
  Bytes posted;
  for (bool quiet = false; !std::exchange(quiet, true);) {
    for (uint32_t index = 0; index < versions_read_.size(); ++index) {
      if (board_.version(index) == versions_read_[index]) continue;
      const uint64_t version = board_.read(index, posted);
      const std::optional<RecoveryState> theirs = from_bytes<RecoveryState>(posted);
      if (theirs && learn_from_board(*theirs)) quiet = false;
      versions_read_[index] = version;
    }
  }
}

void Recovery::read_answers() {
  const uint32_t first_place = place(member_.local_ranks().front());
  RecoveryState answers;
  for (uint32_t index = 0; index < versions_read_.size(); ++index) {
    if (board_.has_answered(index)) answers.present.insert(first_place + index);
  }
  if (answers.present.size() > answers_read_) learn_from_board(answers);
  answers_read_ = answers.present.size();
}

bool Recovery::learn_from_board(const RecoveryState& state) {
  const bool learned = known_.merge(state, place(member_.self));
  changed_ |= learned;
  on_board_.merge(state, place(member_.self));
  return learned;
}

// Each of the node's ranks reads every post. So if each also posted, the work would grow with the
// square of their number.
void Recovery::post_news() {
  // If every rank told all links of the outcome, two oversubscribed nodes would flood each other.
  first_to_know_ |= known_.conclusive() && !on_board_.conclusive();
  const uint32_t own_place = place(member_.self);
  const bool has_answered = known_.present.contains(own_place);
  if (has_answered) on_board_.answer(own_place, own_place);
  const Bytes bytes = encode(known_);  // Nothing may throw between the merge and the post.
  if (on_board_.merge(known_, own_place)) {
    board_.post(bytes);
    const uint32_t self = member_.layout->local_index(member_.self);
    versions_read_[self] = board_.version(self);
  }
  board_.mark_awake();
  if (has_answered) board_.mark_answered();
  unposted_ = false;
}

// A rank answers the roll call only after hearing from a majority, so one that can send but not
// receive counts as absent.
bool Recovery::sign() {
  bool changed = false;
  if (known_.proposed == 0 && heard_majority()) {
    const auto note_away = [&](Rank rank) {
      const NodeId node = member_.layout->node_of(rank);
      changed |= known_.links.insert({BrokenLink::Sign::kAway, 0, node, node});
    };
    if (was_paused_) note_away(member_.self);
    for (const Rank rank : excused_.ascending()) {
      if (known_.present.contains(place(rank))) continue;
      note_away(rank);
      changed |= known_.answer(place(rank), place(member_.self));
    }
    for (const Rank rank : std::exchange(stalled_, {}).ascending())
      changed |= known_.answer(place(rank), place(member_.self));
    changed |= known_.answer(place(member_.self), place(member_.self));
    answered_at_ = std::min(answered_at_, clock_.now());
  }
  if (known_.ballot != 0) {
    changed |=
        add_seat(known_.proposed == known_.ballot ? known_.accepted : known_.promised, own_seat());
  }
  known_.decided = known_.proposed != 0 && member_.overlay().is_majority(known_.accepted);
  return changed || known_.decided;
}

// Accuses this node's accusers in return. A rank that was never paused has answered every probe, so
// the link must be dead. This is how a node that can send but not receive gets singled out,
// although its neighbours miss no heartbeat.
void Recovery::return_accusations() {
  for (const Side side : kSides) {
    if (!was_paused_ && known_.accusations.contains(member_.node(), side)) accuse(side);
  }
}

void Recovery::hold_or_watch_lease(Time now) {
  const uint64_t lease = board_.lease();
  if (std::exchange(lease_seen_, lease) != lease) {
    is_representative_ = false;
    lease_seen_at_ = now;
  }
  if (is_representative_ || lease == 0 || now - lease_seen_at_ >= timing_.representative_lease) {
    is_representative_ = board_.renew_lease(lease);
    lease_seen_ += is_representative_ ? 1 : 0;
  }
}

// Answers the roll call for local ranks that are runnable but have no core. They will find the
// verdict on the board. The kernel is asked only once the answer can be signed, so that it is
// fresh.
void Recovery::excuse_starved_ranks(Time now) {
  if (now < excuses_due_at_ || known_.proposed != 0 || !heard_majority()) return;
  excuses_due_at_ = now + timing_.probe;
  for (const Rank rank : member_.local_ranks()) {
    if (known_.present.contains(place(rank)) || withdrawn_.contains(rank)) continue;
    if (board_.has_withdrawn(member_.layout->local_index(rank))) continue;
    if (is_running_(member_.members[rank])) excused_.insert(rank);
  }
}

// An alarm gets time to be answered, as far as the deadline allows.
Time Recovery::give_up_at() const {
  if (in_overtime()) return news_at_ + timing_.overtime;
  if (heard_majority()) return deadline_.ends_at();
  return std::clamp(started_at_ + timing_.overdue, deadline_.began_at() + timing_.give_up_alone,
                    deadline_.ends_at());
}

Time Recovery::announce_commit_until() const {
  if (gossiped_commit_ < member_.ledger->committed()) return give_up_at();
  return std::min(give_up_at(), commit_gossiped_since_ + timing_.longest_linger);
}

}  // namespace lc::protocol::recovery
