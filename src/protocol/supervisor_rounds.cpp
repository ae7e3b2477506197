// The Supervisor's rounds: whom it expects to hear from, and when it suspects them.

#include <fmt/format.h>

#include <set>

#include "protocol/supervisor.hpp"

namespace lc::protocol::recovery {

void Supervisor::run_round(Time now) {
  round_unfinished_ = true;
  round_due_at_ = now + timing_.heartbeat;
  std::erase_if(
      stalls_, [&](const auto& stall) { return now - stall.second.latest > Timing::kStallMemory; });
  recent_use_.update(watched_);
  most_members_ = 0;
  for (const auto& [comm, watched] : watched_) {
    ingress_.pool(watched.member);
    detector_.long_queues().pool(watched.member.board().link(), clock_.real_now());
    most_members_ = std::max(most_members_, watched.member.members.size());
  }
  ingress_.judge();
  for (auto& [comm, watched] : watched_) {
    const Membership& member = watched.member;
    member.board().beat_for_self(clock_.to_real(now));
    if (const Seq last = member.ledger->committed(); std::exchange(watched.committed, last) != last)
      watched.committed_at = now;
    if (watched.phase() == Phase::kHealthy && member.ledger->frozen()) recover(watched);
    if (watched.phase() < Phase::kUrgent) {
      proxies_.cover(member, clock_.to_real(now));
      check_peers(watched, now);
    }
    if (watched.phase() < Phase::kReported) advance_node_probes(watched, now);
    ingress_.pool(member);
  }
  if (proxies_.finish_round(sink_, clock_.to_real(now)))
    round_due_at_ = std::min(round_due_at_, now + timing_.probe);
  detector_.finish_round(now, round_due_at_, look_at_own_node(now));
  if (now >= warming_due_at_ && !watched_.empty()) {
    keep_paths_warm();
    warming_due_at_ = now + timing_.keep_warm;
  }
  round_unfinished_ = false;
}

bool Supervisor::needs(JobRank process) const {
  return std::ranges::any_of(watched_, [&](const auto& entry) {
    return entry.second.phase() < Phase::kUrgent && entry.second.member.rank_of(process);
  });
}

// Only the few ranks that have partners go to the trouble of finding out.
Detector::OwnNode Supervisor::look_at_own_node(Time now) const {
  Detector::OwnNode node{
      .whole_at = clock_.to_real(now), .pulses_at = clock_.to_real(now), .knows_no_failure = true};
  for (const auto& [comm, watched] : watched_) {
    if (watched.reported || watched.member.layout->node_count() == 1) continue;
    const bool has_partners = !watched.member.partners().empty();
    node.knows_no_failure &= has_partners && !watched.recovery;
    const RecoveryBoard board = watched.member.board();
    for (uint32_t index = 0; has_partners && index < watched.member.local_ranks().size(); ++index) {
      node.pulses_at = std::min(node.pulses_at, board.pulse(index));
      node.whole_at =
          std::min(node.whole_at, board.takes_part(index) ? board.pulse(index) : kLongAgo);
    }
  }
  return node;
}

void Supervisor::check_peers(Watched& watched, Time now) {
  const Membership& member = watched.member;
  note_paths(watched);
  watched.silent_since = kNever;
  check_local_ranks(watched, now);
  check_as_deputy(watched, now);
  enforce_deadline(watched, now);
  check_partners(watched, now);
  check_beyond_suspended(watched, now);
  for (const auto& [peer, stall] : stalls_) {
    if (const std::optional<Rank> rank = member.rank_of(peer)) check_stalled(watched, *rank, now);
  }
  if (watched.recovery) watched.recovery->note_trouble(std::min(watched.silent_since, now));
  if (is_behind_queue(now)) announce_queue(watched);
}

// A new communicator begins with what this process has found in the others.
void Supervisor::note_paths(Watched& watched) {
  const Membership& member = watched.member;
  RecoveryBoard::Link& link = member.board().link();
  Duration least_lag = kNever;
  RoundTrips slowest;
  for (const Rank partner : member.partners()) {
    const PathDelay& path = detector_.path_to(member.members[partner]);
    if (!path.is_known()) continue;
    least_lag = std::min(least_lag, path.lag());
    slowest = {std::max(slowest.usual, path.usual_round_trip()),
               std::max(slowest.standing, path.standing_round_trip()),
               std::max(slowest.quickest, path.quickest_round_trip())};
  }
  if (least_lag != kNever) {
    link.lag = least_lag;
    for_verdict_ =
        std::max(time_for_verdict(timing_, slowest, member.layout->node_count()), Duration(1));
    link.for_verdict = *for_verdict_;
  } else if (const Duration found = link.for_verdict; found > Duration(0)) {
    for_verdict_ = found;
  }
  const auto for_verdict = member.layout->node_count() == 1 ? Duration(0) : for_verdict_;
  const Duration allowed =
      patience(timing_, quarantine_.lasts() ? std::nullopt : for_verdict, watched_.size());
  // The first heartbeat to come through a new queue must not cut short the wait for the others.
  const bool waiting = watched.silent_since != kNever && !quarantine_.lasts();
  watched.patience = waiting ? std::max(watched.patience, allowed) : allowed;
}

// A stopped rank that is waited for watches nobody, so the one after it is watched from here.
void Supervisor::check_local_ranks(Watched& watched, Time now) {
  const Membership& member = watched.member;
  const RecoveryBoard board = member.board();
  const std::span<const Rank> local = member.local_ranks();
  bool after_stopped = false;
  for (uint32_t i = 0; (i < kLocalRanksWatched || after_stopped) && i + 1 < local.size(); ++i) {
    if (i == watched.pulses.size()) watched.pulses.emplace_back();
    const uint32_t index = member.watched_index(i);
    const Time pulse = board.pulse(index);
    if (std::exchange(watched.pulses[i], pulse) != pulse) {
      const Duration age = std::clamp(clock_.to_real(now) - pulse, Duration(0), timing_.heartbeat);
      detector_.heard(member.members[local[index]], now - age);
    }
    // A process that is alive only in other communicators may have withdrawn from this one, and
    // says so only when asked.
    const bool pulses = clock_.to_real(now) - pulse < timing_.overdue + timing_.heartbeat;
    check_peer(watched, local[index],
               pulses ? Detector::Contact::kSharedMemory : Detector::Contact::kHeartbeats, now);
    after_stopped = stopped_.contains(member.members[local[index]], now);
  }
}

// What is read just after a pause has lain in the socket, and relieves no deputy.
void Supervisor::check_partners(Watched& watched, Time now) {
  const Membership& member = watched.member;
  Time all_heard_at = now;
  for (const Rank partner : member.partners()) {
    const Duration silence = check_peer(watched, partner, Detector::Contact::kHeartbeats, now);
    all_heard_at = std::min(
        all_heard_at, detector_.in_contact(member.members[partner]) ? now - silence : kLongAgo);
  }
  if (member.self == member.local_ranks().front() &&
      all_heard_at >= resumed_at_ + timing_.quick_probe)
    member.board().link().partners_heard_at = clock_.to_real(all_heard_at);
}

// A deputy keeps watching a peer that is already silent, since the resumed ranks would start their
// timeout afresh. But its own first answer may be behind a long queue, so it stops once the first
// rank has heard them all again.
void Supervisor::check_as_deputy(Watched& watched, Time now) {
  const Membership& member = watched.member;
  const bool needed = proxies_.needs_deputy(member, stopped_.are_waited_for(), clock_.to_real(now));
  if (needed) watched.deputy_needed_at = clock_.to_real(now);
  if (!std::exchange(watched.deputy, needed) && !needed) return;
  if (member.board().link().partners_heard_at.load() > watched.deputy_needed_at) return;
  for (const Rank partner : member.partners_of(member.local_ranks().front())) {
    const Duration silence = check_peer(watched, partner, Detector::Contact::kDeputy, now);
    watched.deputy |= silence >= timing_.overdue;
  }
}

// A suspended node watches nobody either.
void Supervisor::check_beyond_suspended(Watched& watched, Time now) {
  const Membership& member = watched.member;
  if (member.self != member.local_ranks().front()) return;
  const auto first_rank = [&](NodeId node) { return member.layout->ranks_on(node).front(); };
  for (NodeId node = member.neighbour(kSides[0]);
       stopped_.is_suspended(member.members[first_rank(node)], now);) {
    node = beside(node, kSides[0], member.layout->node_count());
    if (node == member.node()) return;
    check_peer(watched, first_rank(node), Detector::Contact::kProbes, now);
  }
}

// The notice reaches every node, or else a rank that watches the stopped one in its way.
void Supervisor::enforce_deadline(Watched& watched, Time now) {
  const Membership& member = watched.member;
  const Seq overdue = member.board().overdue();
  if (overdue == 0 || overdue <= member.last_decided() || watched.recovery) return;
  std::vector<Rank> ranks = member.partners();
  for (const Rank partner : ranks)
    sink_.send(member.members[partner], encode(DeadlineNotice{member.id, overdue}));
  ranks.insert(ranks.end(), member.local_ranks().begin(), member.local_ranks().end());
  std::erase_if(ranks,
                [&](Rank rank) { return !stopped_.stays_stopped(member.members[rank], now); });
  if (ranks.empty()) return;
  std::ranges::sort(ranks);
  recover(watched).complain(
      {LC_CAUSE_DEADLINE, std::move(ranks), "they were still stopped at the deadline"}, false);
}

Duration Supervisor::check_peer(Watched& watched, Rank peer, Detector::Contact contact, Time now) {
  const Membership& member = watched.member;
  const Detector::Silence found = measure_silence(member, peer, contact, now);
  const Duration silence = found.total;
  Duration left = time_left(watched, peer, found, now);
  // A larger communicator may reach the peer only through nodes that this one lacks, and so stands
  // in no longer than stalled data would wait for an answer.
  if (left <= Duration(0) && is_left_to_a_larger_comm(watched, peer) &&
      std::min(silence, watched.indirect_probes.unvouched(peer, now)) <
          timing_.stalled_link + timing_.path_setup +
              2 * detector_.long_queues().round_trip(clock_.real_now()))
    left = timing_.quick_probe;
  if (contact == Detector::Contact::kHeartbeats)
    note_silence(watched, peer, left - watched.patience + timing_.silence, now);
  const Time since = last_sign_of_life(watched, peer, silence, now);
  // Most who are just back from a pause will hear in a moment, and so began no trouble.
  if (now - since >= timing_.indirect && !found.deaf_since_return)
    watched.silent_since = std::min(watched.silent_since, since);
  if (left <= Duration(0)) suspect(watched, peer, silence, since);
  if (left > Duration(0) && left <= timing_.silence_on_busy_link)
    probe_through_relays(watched, peer, silence, now);
  if (left <= Duration(0) || found.since_sent() < timing_.overdue ||
      left > timing_.silence_on_busy_link)
    return silence;
  if (silence >= timing_.indirect) quiet_.note(member.members[peer], now);
  // Only a full queue loses datagrams for so long. Otherwise, more would fill a paused peer's
  // buffer.
  const bool may_be_lossy = silence < timing_.silence || is_behind_queue(now);
  const Duration gap = may_be_lossy ? timing_.probe : timing_.heartbeat;
  round_due_at_ = std::min(round_due_at_, now + std::min(gap, left));
  return silence;
}

// A new partner's first heartbeat may be behind a queue of any length, as may its joining. Until
// then, its loss would show as soon in another communicator that has it. All processes order their
// communicators alike, so no two rely on each other.
bool Supervisor::is_left_to_a_larger_comm(const Watched& watched, Rank peer) const {
  const Membership& member = watched.member;
  const JobRank process = member.members[peer];
  if (member.is_local(peer) || detector_.echoed_since(process, watched.joined_at)) return false;
  return std::ranges::any_of(watched_, [&](const auto& entry) {
    const Membership& other = entry.second.member;
    return !entry.second.recovery &&
           std::pair(other.members.size(), member.id) >
               std::pair(member.members.size(), other.id) &&
           other.ledger->committed() > 0 && other.rank_of(process);
  });
}

// The answer takes two round trips, and must be back before patience ends. So on a slow network the
// probes start sooner, and the rounds are close enough not to miss that moment.
void Supervisor::probe_through_relays(Watched& watched, Rank peer, Duration silence, Time now) {
  const Membership& member = watched.member;
  if (member.is_local(peer) || watched.recovery) return;
  const Duration needed = 2 * detector_.path_to(member.members[peer]).round_trip();
  const Duration from =
      std::clamp(watched.patience - needed - timing_.heartbeat, timing_.overdue, timing_.indirect);
  if (silence >= from) {
    watched.indirect_probes.probe(member, peer, timing_, courier_, now);
  } else if (from < timing_.indirect) {
    round_due_at_ = std::min(round_due_at_, now + std::min(timing_.probe, from - silence));
  }
}

Detector::Silence Supervisor::measure_silence(const Membership& member, Rank peer,
                                              Detector::Contact contact, Time now) {
  const JobRank process = member.members[peer];
  // Or its first heartbeat would make all the probes count that it has missed while it started.
  if (contact == Detector::Contact::kProbes && may_be_starting(member, peer))
    contact = Detector::Contact::kHeartbeats;
  const Detector::Silence silence = detector_.expect(process, member.id, contact, now);
  const std::optional<Time> stopped_at = stopped_.check(process, silence.total, now);
  return stopped_at ? detector_.excuse(process, *stopped_at, contact, now) : silence;
}

// Until the peer is suspected.
Duration Supervisor::time_left(Watched& watched, Rank peer, const Detector::Silence& silence,
                               Time now) {
  const Membership& member = watched.member;
  const Duration unvouched = watched.indirect_probes.unvouched(peer, now);
  SilentPeer silent{.patience = watched.patience,
                    .grace = silence_limit(member, peer) - timing_.silence,
                    .unheard = std::min(silence.total, unvouched),
                    .since_sent = std::min(silence.since_sent(), unvouched),
                    .last_lag = last_lag(member, peer, silence.total),
                    .deaf_since_return = silence.deaf_since_return,
                    .round_trip = detector_.path_to(member.members[peer]).round_trip()};
  const Time heard_at = now - silent.unheard;
  silent.own_pause = clock_.to_real(heard_at) - clock_.real_time_of(heard_at);
  if (member.is_local(peer)) {
    silent.patience = std::max(silent.patience, timing_.silence);
    return recovery::time_left(timing_, silent);
  }
  ingress_.note_heartbeat(clock_.to_real(now - silence.since_sent()), clock_.to_real(now));
  // A lagging node's first heartbeat may come only after the commit that it has made possible.
  if (watched.some_node_lags && member.ledger->committed() == 0) watched.lagged_at = now;
  if (watched.lagged_at >= heard_at || ingress_.saw_queue_since(clock_.to_real(heard_at)))
    silent.queue = is_behind_queue(now) ? SilentPeer::Queue::kStill : SilentPeer::Queue::kMeanwhile;
  return recovery::time_left(timing_, silent);
}

// The first heartbeat ring links neighbouring nodes, through each node's first rank.
void Supervisor::note_silence(Watched& watched, Rank peer, Duration left, Time now) {
  const Membership& member = watched.member;
  if (member.self != member.local_ranks().front()) return;
  for (const Side side : kSides) {
    if (peer != member.layout->ranks_on(member.neighbour(side)).front()) continue;
    watched.node_probes[static_cast<size_t>(side)].note_silence(left, timing_, now);
  }
}

void Supervisor::advance_node_probes(Watched& watched, Time now) {
  const Membership& member = watched.member;
  for (const Side side : kSides) {
    NodeProbe& node_probe = watched.node_probes[static_cast<size_t>(side)];
    round_due_at_ =
        std::min(round_due_at_, node_probe.advance(member, member.neighbour(side), detector_, now));
    if (!watched.recovery) continue;
    // The node may only have stalled, unless there is more against it.
    const Duration longer = watched.recovery->is_struck(member.neighbour(side))
                                ? Duration(0)
                                : watched.patience - timing_.silence;
    if (node_probe.found_nobody(longer, now)) recover(watched).accuse(side);
  }
}

// Any loss is detected by a ring neighbour, so giving the other paths time to open delays no error.
Duration Supervisor::silence_limit(const Membership& member, Rank peer) const {
  if (may_be_starting(member, peer)) return timing_.startup_silence;
  const bool may_be_opening = !member.is_local(peer) && !member.on_line_with(peer) &&
                              !detector_.in_contact(member.members[peer]);
  return timing_.silence + (may_be_opening ? timing_.path_setup : Duration(0));
}

bool Supervisor::may_be_starting(const Membership& member, Rank peer) const {
  return member.starting && member.ledger->committed() == 0 &&
         !detector_.ever_heard(member.members[peer]);
}

// As it arrived. Time that a peer is given to start, or a path to open, does not count.
Time Supervisor::last_sign_of_life(Watched& watched, Rank peer, Duration silence, Time now) const {
  const Membership& member = watched.member;
  const Duration allowance = silence_limit(member, peer) - timing_.silence;
  // A watch begins with a round.
  const bool seen_late = !detector_.in_contact(member.members[peer]);
  return now + allowance - std::min(silence, watched.indirect_probes.unvouched(peer, now)) -
         (seen_late ? timing_.heartbeat : Duration(0));
}

// Of the heartbeat that the silence follows. An older one may have met a queue that is long gone.
Duration Supervisor::last_lag(const Membership& member, Rank peer, Duration silence) {
  const JobRank process = member.members[peer];
  if (member.is_local(peer) || !detector_.heard_since(process, clock_.now() - silence))
    return Duration(0);
  return std::min(detector_.path_to(process).lag(), timing_.longest_queue);
}

void Supervisor::suspect(Watched& watched, Rank peer, Duration silence, Time heard_at) {
  const Membership& member = watched.member;
  const bool may_be_opening = !member.is_local(peer) && !detector_.ever_heard(member.members[peer]);
  const std::string detail =
      fmt::format("rank {} heard nothing for {} ms; see LATECOMER_TIMEOUT{}", member.self,
                  silence / std::chrono::milliseconds(1),
                  may_be_opening ? ", or LATECOMER_PATH_SETUP if new paths open slowly" : "");
  recover(watched).complain({LC_CAUSE_LOST, {peer}, detail}, true);
  watched.recovery->note_trouble(heard_at - last_lag(member, peer, silence));
  if (member.is_local(peer)) return;
  watched.recovery->report(
      {BrokenLink::Sign::kSuspected, 0, member.node(), member.layout->node_of(peer)});
}

// In a large network, the first packet on a path that has been idle can take seconds. A
// node's highest rank sees to that, having the least else to do.
void Supervisor::keep_paths_warm() {
  std::set<JobRank> peers;
  for (const auto& [comm, watched] : watched_) {
    const Membership& member = watched.member;
    if (member.self != member.local_ranks().back() || watched.recovery) continue;
    for (const NodeId node : member.overlay().links(member.node())) {
      peers.insert(member.members[member.layout->ranks_on(node).back()]);
    }
  }
  for (const JobRank peer : peers) detector_.send_heartbeat(peer);
}

}  // namespace lc::protocol::recovery
