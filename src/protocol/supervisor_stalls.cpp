// The Supervisor's watch on peers to which data has stalled.

#include "base/hash.hpp"
#include "protocol/supervisor.hpp"

namespace lc::protocol::recovery {

bool Supervisor::handle_stalled(JobRank peer, Time real_now) {
  const Time now = set_time(real_now);
  quiet_.note(peer, now);
  const auto [entry, fresh] = stalls_.try_emplace(peer);
  entry->second.note(now, Timing::kStallNoticedAfter);
  if (fresh) round_due_at_ = now;
  return fresh;
}

// A stall that has outlasted the deadline without an alarm was congestion, and began no trouble.
Time Supervisor::stalled_since(JobRank peer) const {
  const auto found = stalls_.find(peer);
  if (found == stalls_.end()) return clock_.now();
  const Time began_at = found->second.first - Timing::kStallNoticedAfter;
  return clock_.now() - began_at < timing_.give_up ? began_at : clock_.now();
}

// That an answer may need. A partner's heartbeats would have shown a queue as it grew. Any other
// path may cross the queues of both its ends, which were measured apart.
Duration Supervisor::time_in_long_queues(const Membership& member, Rank peer) {
  const PathDelay& path = detector_.path_to(member.members[peer]);
  const bool was_quick = std::ranges::count(member.partners(), peer) > 0 && path.is_known() &&
                         path.round_trip() < timing_.lagging;
  return was_quick ? Duration(0) : 2 * detector_.long_queues().round_trip(clock_.real_now());
}

// A link may have died while this process was paused, and only this process can find that out. But
// if the peer answers no relay either, others have watched it meanwhile, and it may just have
// stalled.
Duration Supervisor::unseen_age_of_link(Watched& watched, Rank peer, Duration unanswered,
                                        Time now) {
  if (now - resumed_at_ >= timing_.stalled_link || unanswered < timing_.indirect)
    return Duration(0);
  if (!watched.recovery)
    watched.indirect_probes.probe(watched.member, peer, timing_, courier_, now);
  Time& relayed_since = stalls_.at(watched.member.members[peer]).relayed_since;
  if (relayed_since < now - unanswered) relayed_since = kNever;
  if (watched.indirect_probes.unvouched(peer, now) < unanswered - timing_.heartbeat)
    relayed_since = std::min(relayed_since, now);
  // A peer that has just resumed answers both ways.
  return relayed_since <= now - timing_.heartbeat ? paused_for_ : Duration(0);
}

// Only the path is in question, so any rank at its far end may answer.
void Supervisor::check_stalled(Watched& watched, Rank peer, Time now) {
  const Membership& member = watched.member;
  const JobRank process = member.members[peer];
  const std::span<const Rank> ranks = member.layout->ranks_on(member.layout->node_of(peer));
  // A halo goes to any rank, but only this one tells this process of a queue: see announce_queue.
  const Rank teller = ranks[member.layout->local_index(member.self) % ranks.size()];
  if (member.all_ranks_send) detector_.share_answer(process, member.members[teller]);
  const Duration unanswered =
      measure_silence(member, peer, Detector::Contact::kProbes, now).unanswered;
  const Duration limit =
      may_be_starting(member, peer)
          ? timing_.startup_silence
          : link_limit(timing_, unseen_age_of_link(watched, peer, unanswered, now),
                       watched_.size());
  const Duration in_queues = time_in_long_queues(member, peer);
  const bool is_queued =
      is_behind_queue(now) || (in_queues > Duration(0) && unanswered < limit + in_queues);
  const Duration left = recovery::time_left(timing_, StalledLink{limit, unanswered, is_queued});
  const Time answered_at = now - std::min(unanswered, timing_.stalled_link);
  if (left <= Duration(0)) return suspect(watched, peer, unanswered, answered_at);
  if (unanswered >= timing_.indirect && limit <= timing_.stalled_link)
    watched.silent_since = std::min(watched.silent_since, answered_at);
  if (unanswered < timing_.overdue || left > timing_.stalled_link) return;
  // A link that comes back at the last moment must be able to lose a few probes.
  const Duration gap = unanswered > timing_.silence ? timing_.quick_probe : timing_.probe;
  round_due_at_ = std::min(round_due_at_, now + std::min(gap, left));
  if (unanswered < timing_.indirect || watched.recovery) return;
  const Rank neighbour = ranks[mix(probes_beside_++) % ranks.size()];
  if (neighbour != peer) detector_.probe_beside(process, member.members[neighbour]);
}

std::vector<JobRank> Supervisor::peers_that_may_stall() const {
  if (timing_.path_setup > Duration(0)) return {};
  std::set<JobRank> peers;
  for (const auto& [comm, watched] : watched_) {
    const Membership& member = watched.member;
    for (NodeId node = 0; node < member.layout->node_count(); ++node) {
      if (node == member.node()) continue;
      for (const Rank rank : member.senders_on(node)) peers.insert(member.members[rank]);
    }
  }
  return {peers.begin(), peers.end()};
}

// Any node may have data stalled in this one's queue, and its probes with it. The way out is free,
// so they are answered before they arrive. If paths open slowly, stalls are given that time
// instead.
void Supervisor::announce_queue(Watched& watched) {
  const Membership& member = watched.member;
  const bool reads_data = member.all_ranks_send || member.self == member.local_ranks().front();
  if (!reads_data || timing_.path_setup > Duration(0)) return;
  const uint32_t node_count = member.layout->node_count();
  for (size_t i = 0; i < std::min<size_t>(node_count, kMostDatagramsAtOnce); ++i) {
    const NodeId node = watched.told_of_queue++ % node_count;
    if (node == member.node()) continue;
    for (const Rank rank : member.senders_on(node)) detector_.send_reply(member.members[rank]);
  }
}

}  // namespace lc::protocol::recovery
