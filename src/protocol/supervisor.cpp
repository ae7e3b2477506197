#include "protocol/supervisor.hpp"

#include <fmt/format.h>

#include "base/check.hpp"
#include "protocol/recovery/blame.hpp"

namespace lc::protocol::recovery {

namespace {

constexpr size_t kIdleRecoveriesAtOnce = 256;

Archive::Recipients recipients_on_node_of(const Membership& member, Rank first) {
  Archive::Recipients recipients{member.members[first]};
  for (const Rank rank : member.layout->ranks_on(member.layout->node_of(first))) {
    if (rank != first) recipients.push_back(member.members[rank]);
  }
  return recipients;
}

}  // namespace

Supervisor::Supervisor(const Timing& timing, DatagramSink& sink, Time real_now,
                       IsRunning is_running, StoppedPeers::Dependencies for_stopped,
                       ReceivedBytes received_bytes)
    : timing_(timing),
      sink_(sink),
      is_running_(std::move(is_running)),
      clock_(timing.longest_gap, timing.heartbeat, real_now),
      courier_(timing_, clock_, sink),
      detector_(timing_, clock_, sink),
      proxies_(timing_, is_running_),
      stopped_(timing_, sink, std::move(for_stopped)),
      ingress_(timing_, std::move(received_bytes)),
      quarantine_(timing_, clock_, courier_),
      archive_(timing_, courier_) {}

bool Supervisor::watch(Membership member) {
  LC_CHECK(member.layout->rank_count() <= kMaxRanks);
  const CommId comm = member.id;
  if (timing_.path_setup > Duration(0)) warming_due_at_ = Time(0);
  const std::optional<RecoveryState> parent = archive_.find(id_before_shrink(comm));
  const bool some_node_lags = parent && parent->some_node_lags;
  if (parent) member.retried_after = retried_after(*parent);
  const bool has_new_partner = std::ranges::any_of(
      member.partners(), [&](Rank partner) { return detector_.is_new(member.members[partner]); });
  LC_CHECK(watched_.emplace(comm, Watched{std::move(member), some_node_lags, clock_.now()}).second);
  if (has_new_partner) start_round_early();
  return has_new_partner;
}

void Supervisor::raise(CommId comm, Complaint complaint, Time real_now) {
  set_time(real_now);
  const auto found = watched_.find(comm);
  if (found != watched_.end()) recover(found->second).complain(std::move(complaint), false);
}

bool Supervisor::leave(CommId comm, Time real_now) {
  const Time now = set_time(real_now);
  const auto found = watched_.find(comm);
  if (found == watched_.end()) return false;
  Watched& watched = found->second;
  const Membership& member = watched.member;
  const bool orderly =
      !watched.reported && member.ledger->promises().acked == member.ledger->committed();
  if (orderly) {
    RecoveryState last_word = read_commits(*member.ledger);
    last_word.ended = true;
    if (watched.recovery) last_word.merge(watched.recovery->known());
    archive_.keep(comm, last_word);
    for (const Rank partner : member.partners()) {
      if (watched.recovery) {
        archive_.announce(comm, recipients_on_node_of(member, partner), now,
                          watched.recovery->announce_commit_until());
      } else {
        archive_.announce_at_exit(comm, recipients_on_node_of(member, partner));
      }
    }
  } else if (!watched.reported) {
    recover(watched).give_up();
    archive_recovery(watched);
  }
  const bool announced = watched.recovery != nullptr;
  recoveries_due_at_.erase(comm);
  watched_.erase(found);
  return announced;
}

bool Supervisor::line_is_open(CommId comm) const {
  const auto found = watched_.find(comm);
  if (found == watched_.end() || found->second.recovery) return true;
  const Membership& member = found->second.member;
  return std::ranges::all_of(member.partners(), [&](Rank partner) {
    return !member.on_line_with(partner) || detector_.ever_heard(member.members[partner]);
  });
}

// The job's first communicator is then the only one.
bool Supervisor::is_starting() const {
  if (watched_.size() != 1) return false;
  const Watched& world = watched_.begin()->second;
  return world.member.starting && !world.recovery && world.member.last_decided() == 0;
}

std::vector<JobRank> Supervisor::unheard_neighbours() const {
  const Membership& member = watched_.begin()->second.member;
  std::vector<JobRank> peers;
  if (member.local_ranks().size() > 1)
    peers.push_back(member.members[member.local_ranks()[member.watched_index(0)]]);
  for (const Rank partner : member.partners()) {
    if (member.on_line_with(partner)) peers.push_back(member.members[partner]);
  }
  std::erase_if(peers, [&](JobRank peer) { return detector_.ever_heard(peer); });
  return peers;
}

void Supervisor::end_startup_grace(JobRank peer, Duration absence, Time real_now) {
  if (!detector_.ever_heard(peer)) detector_.heard(peer, set_time(real_now) - absence);
  start_round_early();
}

// A frozen ledger completes nothing anyway.
bool Supervisor::in_quarantine() const {
  const auto at_risk = [&](const auto& entry) {
    return !entry.second.recovery && !quarantine_.is_clear(entry.second.member);
  };
  return quarantine_.lasts() && std::ranges::any_of(watched_, at_risk);
}

// Long enough for a silence that began with the pause to end in an outcome.
bool Supervisor::was_paused() const { return clock_.now() - resumed_at_ < timing_.give_up; }

void Supervisor::handle_datagram(JobRank from, ByteView datagram, Time real_now) {
  stopped_.heard(from, set_time(real_now));
  for (const Message& message : courier_.open(from, datagram))
    std::visit([&](const auto& each) { handle(from, each); }, message);
}

// The peer may only have exited after an orderly end. Freezing is harmless then: the last operation
// has committed, and recovery will find that out if the commit itself does not arrive first.
void Supervisor::handle_lost(JobRank peer, const std::string& reason, Time real_now,
                             Culprit culprit) {
  // The news may have waited throughout a pause that was too short for others to raise an alarm.
  const Time now = set_time(real_now);
  const bool has_waited = now - resumed_at_ < timing_.probe && paused_for_ < timing_.long_pause;
  for (auto& [comm, watched] : watched_) {
    if (const std::optional<Rank> rank = watched.member.rank_of(peer)) {
      const std::string detail =
          fmt::format("rank {} lost contact: {}", watched.member.self, reason);
      const Layout& layout = *watched.member.layout;
      const NodeId node =
          layout.node_of(culprit == Culprit::kOwnNode ? watched.member.self : *rank);
      const auto ranks = culprit == Culprit::kPeer ? std::span(&*rank, 1) : layout.ranks_on(node);
      recover(watched).complain({LC_CAUSE_LOST, {ranks.begin(), ranks.end()}, detail}, false);
      if (has_waited) watched.recovery->note_trouble(resumed_at_ - timing_.heartbeat);
      if (culprit == Culprit::kPeer) {
        watched.recovery->note_gone(*rank);
        continue;
      }
      watched.recovery->note_trouble(stalled_since(peer));
      if (watched.member.is_local(*rank)) continue;
      const NodeId other_end =
          layout.node_of(culprit == Culprit::kOwnNode ? *rank : watched.member.self);
      watched.recovery->report({BrokenLink::Sign::kCut, 0, other_end, node});
    }
  }
}

Time Supervisor::advance(Time real_now) {
  const Time now = set_time(real_now);
  replay_early_gossip();
  if (now >= round_due_at_ || round_unfinished_) run_round(now);
  Time next = std::min(round_due_at_, advance_quarantine(now));
  next = std::min(next, advance_recoveries(now));
  archive_due_at_ = archive_.advance(now);
  courier_.flush();
  return clock_.to_real(std::min(next, archive_due_at_));
}

// A verdict takes a dozen exchanges. If each waited for a pass over thousands of communicators, the
// errors of those in use would be late. So the idle ones take turns, a few in each pass.
Time Supervisor::advance_recoveries(Time now) {
  const CommId first_idle = std::exchange(next_idle_, 0);
  size_t idle = 0;
  Time next = kNever;
  for (auto at = recoveries_due_at_.begin(); at != recoveries_due_at_.end();) {
    auto& [comm, due_at] = *at;
    if (due_at <= now) {
      const bool has_turn = recent_use_.is_among_last(watched_.at(comm).member) ||
                            (comm >= first_idle && idle++ < kIdleRecoveriesAtOnce);
      if (has_turn) due_at = advance_recovery(comm, now);
      if (!has_turn && comm >= first_idle && next_idle_ == 0) next_idle_ = comm;
    }
    next = std::min(next, std::max(due_at, now));
    at = due_at == kNever ? recoveries_due_at_.erase(at) : std::next(at);
  }
  return next;
}

void Supervisor::begin_exit(Time real_now) {
  archive_due_at_ = set_time(real_now);
  // The exit may be part of the call that reports a loss.
  const bool error_is_due = archive_due_at_ < error_due_at_ + timing_.longest_linger;
  archive_.begin_exit(archive_due_at_, error_is_due ? error_due_at_ : kNever);
}

Time Supervisor::set_time(Time real_now) {
  if (const Duration pause = clock_.set(real_now); pause > Duration(0)) {
    if (clock_.now() - resumed_at_ >= timing_.stalled_link) paused_for_ = Duration(0);
    paused_for_ += pause;
    resumed_at_ = clock_.now();
    stopped_.handle_own_pause(pause, resumed_at_);
    if (pause >= timing_.long_pause) quarantine_.begin();
    for (const auto& [comm, due_at] : recoveries_due_at_) {
      watched_.at(comm).recovery->handle_own_pause(clock_.now());
    }
  }
  return clock_.now();
}

Recovery& Supervisor::recover(Watched& watched) {
  std::unique_ptr<Recovery> fresh;
  if (!watched.recovery) {
    fresh = std::make_unique<Recovery>(watched.member, timing_, courier_, is_running_, clock_,
                                       watched.joined_at, was_paused());
    // This alarm may be of a second fault, and the first still unreported.
    fresh->note_trouble(std::min(watched.silent_since, clock_.now()));
  }
  recoveries_due_at_[watched.member.id] = clock_.now();
  if (fresh && clock_.now() - watched.committed_at >= timing_.settled)
    fresh->note_settled(watched.committed);
  if (fresh && !recent_use_.includes(watched.member))
    fresh->note_settled(watched.member.ledger->committed());
  if (fresh) watched.recovery = std::move(fresh);
  return *watched.recovery;
}

void Supervisor::with_sender(CommId comm, JobRank from, const auto& handler) {
  const auto found = watched_.find(comm);
  if (found == watched_.end()) return;
  if (const auto rank = found->second.member.rank_of(from)) handler(found->second, *rank);
}

void Supervisor::handle(JobRank from, const Heartbeat& heartbeat) {
  const bool is_news = detector_.handle_heartbeat(from, heartbeat, clock_.now());
  for (const CommId comm : heartbeat.comms) {
    if (tell_if_over(from, comm) || !is_news || !heartbeat.all_is_well) continue;
    with_sender(comm, from, [&](Watched& watched, Rank rank) {
      if (watched.recovery) recover(watched).handle_all_is_well(rank, clock_.now());
    });
  }
}

void Supervisor::handle(JobRank from, const StateGossip& gossip) {
  if (gossip.state.conclusive()) archive_.confirmed(from, gossip.comm);
  const auto found = watched_.find(gossip.comm);
  if (found == watched_.end()) {
    if (!gossip.wants_reply || tell_if_over(from, gossip.comm)) return;
    if (gossip.archived) keep_early(from, gossip);
    courier_.send(from, gossip.comm, encode(UnknownComm{gossip.comm, gossip.archived}));
  } else if (const std::optional<Rank> rank = found->second.member.rank_of(from)) {
    recover(found->second).handle_gossip(*rank, gossip, clock_.now());
  }
}

void Supervisor::handle(JobRank from, const UnknownComm& unknown) {
  if (unknown.kept) archive_.declined(from, unknown.comm);
  with_sender(unknown.comm, from, [&](Watched& watched, Rank rank) {
    if (watched.recovery) recover(watched).handle_unknown_comm(rank);
  });
}

void Supervisor::handle(JobRank from, const Withdrawal& withdrawal) {
  archive_.declined(from, withdrawal.comm);
  with_sender(withdrawal.comm, from, [&](Watched& watched, Rank rank) {
    recover(watched).handle_withdrawal(rank);
    if (withdrawal.is_tacit) watched.recovery->note_trouble(clock_.now() - timing_.time_to_shrink);
  });
}

// A process relays or answers an indirect probe only while the communicator is healthy here, or not
// yet known.
void Supervisor::handle(JobRank from, const IndirectProbe& indirect) {
  const auto found = watched_.find(indirect.comm);
  const bool watching = found != watched_.end();
  if (watching ? found->second.recovery != nullptr : tell_if_over(from, indirect.comm)) return;
  if (!indirect.ahead.empty()) {
    IndirectProbe onward = indirect;
    const JobRank next = onward.take_next_leg();
    return courier_.send(next, onward.comm, encode(onward));
  }
  with_sender(indirect.comm, indirect.peer, [&](Watched& watched, Rank peer) {
    watched.indirect_probes.handle_answer(peer, indirect.sent_at, clock_.now());
  });
}

void Supervisor::handle(JobRank /*from*/, const ProxyHeartbeat& proxy) {
  detector_.handle_proxy_heartbeat(proxy, clock_.now());
}

void Supervisor::handle(JobRank from, const StopQuery& query) {
  stopped_.handle_query(from, query, clock_.now());
}

void Supervisor::handle(JobRank /*from*/, const DeadlineNotice& notice) {
  const auto found = watched_.find(notice.comm);
  if (found == watched_.end()) return;
  RecoveryBoard board = found->second.member.board();
  if (notice.seq <= board.overdue()) return;
  board.note_overdue(notice.seq);
  start_round_early();
}

void Supervisor::handle(JobRank from, const Inquiry& inquiry) {
  const auto found = watched_.find(inquiry.comm);
  if (found != watched_.end()) quarantine_.handle(found->second.member, from, inquiry);
}

void Supervisor::handle(JobRank from, const Step& step) {
  with_sender(step.comm, from, [&](Watched& watched, Rank rank) {
    watched.lockstep.handle(watched.member, rank, step);
    steps_due_at_ = clock_.now();
  });
}

Time Supervisor::advance_quarantine(Time now) {
  if (now >= quarantine_.round_due_at()) {
    quarantine_.begin_round();
    for (auto& [comm, watched] : watched_) {
      if (watched.recovery) continue;
      if (const std::optional<Time> since = quarantine_.inquire(watched.member)) {
        watched.lockstep.begin(watched.member, *since, clock_.to_real(now));
        steps_due_at_ = now;
      }
    }
  }
  if (now >= steps_due_at_) {
    Time next = kNever;
    for (auto& [comm, watched] : watched_) {
      if (const std::optional<Duration> wait =
              watched.lockstep.advance(watched.member, timing_, courier_, clock_.to_real(now)))
        next = std::min(next, now + *wait);
    }
    steps_due_at_ = next;
  }
  return std::min(quarantine_.round_due_at(), steps_due_at_);
}

Time Supervisor::advance_recovery(CommId comm, Time now) {
  Watched& watched = watched_.at(comm);
  const bool is_largest = watched.member.members.size() >= most_members_;
  for (const BrokenLink& link :
       quiet_.links(watched.member, timing_, is_behind_queue(now), is_largest, now))
    watched.recovery->report(link);
  for (const Rank partner : watched.member.partners()) {
    const JobRank process = watched.member.members[partner];
    watched.recovery->judge_partner(partner, detector_.heard_at(process).value_or(now),
                                    detector_.node_was_whole_at(process), now);
  }
  const Time due_at = watched.recovery->advance(now);
  const RecoveryState& known = watched.recovery->known();
  const bool first_report =
      !watched.reported && (known.conclusive() || watched.recovery->gave_up());
  if (first_report || known.conclusive()) archive_recovery(watched);
  if (first_report) {
    Outcome outcome = watched.recovery->outcome();
    if (!outcome.agreed && !known.ended) withdrawals_.add_tacit(comm, now + timing_.time_to_shrink);
    if (!known.ended) error_due_at_ = watched.recovery->give_up_at();
    outcomes_.emplace_back(comm, std::move(outcome));
  }
  watched.reported |= first_report;
  if (known.conclusive()) watched_.erase(comm);
  return due_at;
}

// Lingering ends with the time for recovery, because the call that frees a communicator waits for
// it.
void Supervisor::archive_recovery(const Watched& watched) {
  const Membership& member = watched.member;
  const Recovery& recovery = *watched.recovery;
  archive_.keep(member.id, recovery.known());
  const Time now = clock_.now();
  const Duration linger =
      recovery.known().ended ? timing_.longest_linger : timing_.linger_after_failure;
  const Time until = std::min(recovery.give_up_at(), now + linger);
  for (const Rank rank : recovery.ranks_to_tell()) {
    archive_.announce(
        member.id, recipients_on_node_of(member, rank), now, until,
        {member.on_line_with(rank), !recovery.results_are_settled(), recovery.backlog(now)});
  }
}

}  // namespace lc::protocol::recovery
