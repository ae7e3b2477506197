// The Supervisor's rounds: whom it expects to hear from, and when it suspects them.

#include <fmt/format.h>

#include <set>

#include "base/hash.hpp"
#include "protocol/supervisor.hpp"

namespace lc::protocol::recovery {

namespace {

// The transport repeats its report every 100 ms while a stall lasts, whatever the timeout.
constexpr Duration kStallMemory = std::chrono::milliseconds(300);

}  // namespace

void Supervisor::run_round(Time now) {
  round_unfinished_ = true;
  round_due_at_ = now + timing_.heartbeat;
  std::erase_if(stalled_at_, [&](const auto& stall) { return now - stall.second > kStallMemory; });
  for (const auto& [comm, watched] : watched_) ingress_.pool(watched.member);
  ingress_.judge();
  for (auto& [comm, watched] : watched_) {
    const Membership& member = watched.member;
    member.board().beat(member.layout->local_index(member.self), clock_.to_real(now));
    if (const Seq last = member.ledger->committed(); std::exchange(watched.committed, last) != last)
      watched.committed_at = now;
    if (!watched.recovery && member.ledger->frozen()) recover(watched);
    // Once it is urgent, more suspicion adds nothing, and probes would fill a paused peer's buffer.
    if (!watched.reported && !(watched.recovery && watched.recovery->known().urgent)) {
      proxies_.cover(member, clock_.to_real(now));
      check_peers(watched, now);
    }
    if (!watched.reported) advance_node_probes(watched, now);
    ingress_.pool(member);
  }
  if (proxies_.finish_round(sink_, clock_.to_real(now)))
    round_due_at_ = std::min(round_due_at_, now + timing_.probe);
  detector_.finish_round(now, node_is_well(now));
  if (now >= warming_due_at_ && !watched_.empty()) {
    keep_paths_warm();
    warming_due_at_ = now + timing_.keep_warm;
  }
  round_unfinished_ = false;
}

// Only the few ranks that have partners go to the trouble of finding out.
bool Supervisor::node_is_well(Time now) const {
  for (const auto& [comm, watched] : watched_) {
    if (watched.reported || watched.member.layout->node_count() == 1) continue;
    if (watched.recovery || watched.member.partners().empty()) return false;
    const RecoveryBoard board = watched.member.board();
    for (uint32_t index = 0; index < watched.member.local_ranks().size(); ++index) {
      if (clock_.to_real(now) - board.pulse(index) >= timing_.proxy) return false;
    }
  }
  return true;
}

void Supervisor::check_peers(Watched& watched, Time now) {
  const Membership& member = watched.member;
  check_local_ranks(watched, now);
  check_as_deputy(watched, now);
  for (const Rank partner : member.partners()) {
    check_peer(watched, partner, Detector::Contact::kHeartbeats, now);
  }
  for (const auto& [peer, stalled_at] : stalled_at_) {
    if (const std::optional<Rank> rank = member.rank_of(peer)) check_stalled(watched, *rank, now);
  }
  if (ingress_.is_behind_queue(clock_.to_real(now))) announce_queue(watched);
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
      detector_.heard(member.members[local[index]], now);
    }
    // A process that is alive only in other communicators may have withdrawn from this one, and
    // says so only when asked.
    const bool pulses = clock_.to_real(now) - pulse < timing_.overdue + timing_.heartbeat;
    check_peer(watched, local[index],
               pulses ? Detector::Contact::kSharedMemory : Detector::Contact::kHeartbeats, now);
    after_stopped = stopped_.contains(member.members[local[index]], now);
  }
}

// A deputy keeps watching a peer that is already silent, since the resumed ranks would start their
// timeout afresh.
void Supervisor::check_as_deputy(Watched& watched, Time now) {
  const Membership& member = watched.member;
  const bool needed = proxies_.needs_deputy(member, clock_.to_real(now));
  if (!std::exchange(watched.deputy, needed) && !needed) return;
  for (const Rank partner : member.partners_of(member.local_ranks().front())) {
    const Duration silence = check_peer(watched, partner, Detector::Contact::kDeputy, now);
    watched.deputy |= silence >= timing_.overdue;
  }
}

Duration Supervisor::check_peer(Watched& watched, Rank peer, Detector::Contact contact, Time now) {
  const Membership& member = watched.member;
  const Detector::Silence found = measure_silence(member, peer, contact, now);
  const Duration silence = found.total;
  const Duration left = time_left(watched, peer, found, now);
  if (contact == Detector::Contact::kHeartbeats) note_silence(watched, peer, left, now);
  if (left <= Duration(0)) suspect(watched, peer, silence);
  if (left <= Duration(0) || found.since_sent() < timing_.overdue ||
      left > timing_.silence_on_busy_link)
    return silence;
  round_due_at_ = std::min(round_due_at_, now + std::min(timing_.probe, left));
  if (silence >= timing_.indirect && !member.is_local(peer) && !watched.recovery) {
    watched.indirect_probes.probe(member, peer, timing_, courier_, now);
  }
  return silence;
}

Detector::Silence Supervisor::measure_silence(const Membership& member, Rank peer,
                                              Detector::Contact contact, Time now) {
  const JobRank process = member.members[peer];
  const Detector::Silence silence = detector_.expect(process, member.id, contact, now);
  const std::optional<Time> stopped_at = stopped_.check(process, silence.total, now);
  return stopped_at ? detector_.excuse(process, *stopped_at, contact, now) : silence;
}

// Until the peer is suspected.
Duration Supervisor::time_left(Watched& watched, Rank peer, const Detector::Silence& silence,
                               Time now) {
  const Membership& member = watched.member;
  const Duration limit = silence_limit(member, peer);
  const Duration unvouched = watched.indirect_probes.unvouched(peer, now);
  const Duration since_heard = std::min(silence.total, unvouched);
  if (member.is_local(peer)) return limit - since_heard;
  ingress_.note_heartbeat(clock_.to_real(now - silence.since_sent()), clock_.to_real(now));
  const Duration since_sent = std::min(silence.since_sent(), unvouched);
  const Duration longest = ingress_.is_behind_queue(clock_.to_real(now))
                               ? timing_.silence_on_busy_link
                               : timing_.silence_behind_queue;
  Duration left = limit + longest - timing_.silence - since_sent;
  // A lagging node's first heartbeat may come only after the commit that it has made possible.
  if (watched.some_node_lags && member.ledger->committed() == 0) watched.lagged_at = now;
  const Time heard_at = now - since_heard;
  if (watched.lagged_at < heard_at && !ingress_.saw_queue_since(clock_.to_real(heard_at)))
    left = std::min(left, limit - since_heard);
  if (left <= Duration(0) && !watched.recovery)
    member.board().link().waited = since_sent - (limit - timing_.silence);
  return left;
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
    if (node_probe.found_nobody() && watched.recovery) recover(watched).accuse(side);
  }
}

// Only the path is in question, so any rank at its far end may answer.
void Supervisor::check_stalled(Watched& watched, Rank peer, Time now) {
  const Membership& member = watched.member;
  const JobRank process = member.members[peer];
  const Duration unanswered =
      measure_silence(member, peer, Detector::Contact::kProbes, now).unanswered;
  // A stall may be older than it seems, by as long as this process was paused.
  const Duration unseen = now - resumed_at_ < timing_.stalled_link ? paused_for_ : Duration(0);
  const Duration limit = may_be_starting(member, peer)
                             ? timing_.startup_silence
                             : std::max(timing_.silence, timing_.stalled_link - unseen);
  // While this node is behind a queue, so are the answers, and its partners' silence sets the
  // limit.
  const bool queued = ingress_.is_behind_queue(clock_.to_real(now));
  const Duration left = std::max(limit - unanswered, queued ? timing_.probe : Duration(0));
  if (left <= Duration(0)) return suspect(watched, peer, unanswered);
  if (unanswered < timing_.overdue || left > timing_.stalled_link) return;
  // A link that comes back at the last moment must be able to lose a few probes.
  const Duration gap = unanswered > timing_.silence ? timing_.probe / 2 : timing_.probe;
  round_due_at_ = std::min(round_due_at_, now + std::min(gap, left));
  if (unanswered < timing_.indirect || watched.recovery) return;
  const std::span<const Rank> ranks = member.layout->ranks_on(member.layout->node_of(peer));
  const Rank neighbour = ranks[mix(probes_beside_++) % ranks.size()];
  if (neighbour != peer) detector_.probe_beside(process, member.members[neighbour]);
}

// Any node may have data stalled in this one's queue, and its probes with it. The way out is free,
// so they are answered before they arrive. If paths open slowly, stalls are given that time
// instead.
void Supervisor::announce_queue(Watched& watched) {
  const Membership& member = watched.member;
  if (member.self != member.local_ranks().front() || timing_.path_setup > Duration(0)) return;
  const uint32_t node_count = member.layout->node_count();
  for (size_t i = 0; i < std::min<size_t>(node_count, kMostDatagramsAtOnce); ++i) {
    const NodeId node = watched.told_of_queue++ % node_count;
    if (node != member.node())
      detector_.send_reply(member.members[member.layout->ranks_on(node).front()]);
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

void Supervisor::suspect(Watched& watched, Rank peer, Duration silence) {
  const Membership& member = watched.member;
  const bool may_be_opening = !member.is_local(peer) && !detector_.ever_heard(member.members[peer]);
  const std::string detail =
      fmt::format("rank {} heard nothing for {} ms; see LATECOMER_TIMEOUT{}", member.self,
                  silence / std::chrono::milliseconds(1),
                  may_be_opening ? ", or LATECOMER_PATH_SETUP if new paths open slowly" : "");
  recover(watched).complain({LC_CAUSE_LOST, {peer}, detail}, true);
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
