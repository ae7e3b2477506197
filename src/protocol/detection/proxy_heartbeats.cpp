#include "protocol/detection/proxy_heartbeats.hpp"

namespace lc::protocol::recovery {

void ProxyHeartbeats::cover(const Membership& member, Time real_now) {
  const uint32_t count = member.local_ranks().size();
  for (uint32_t i = 0; i < std::min(kLocalRanksWatched, count - 1); ++i) {
    cover(member, member.watched_index(i), real_now);
  }
  for (uint32_t ring = 0; ring < std::min(kHeartbeatRings, count); ++ring)
    cover(member, ring, real_now);
}

void ProxyHeartbeats::cover(const Membership& member, uint32_t index, Time real_now) {
  RecoveryBoard board = member.board();
  if (!is_overdue(member, board.pulse(index), real_now)) return;
  const Rank rank = member.local_ranks()[index];
  const JobRank process = member.members[rank];
  const auto [answer, fresh] = running_.try_emplace(process);
  if (fresh) answer->second = is_running_(process);
  if (!answer->second) return;
  const std::vector<Rank> partners = member.partners_of(rank);
  for (const Rank partner : partners) owed_.emplace(process, member.members[partner]);
  // Its partners are probing it by now, so heartbeats stand in for its replies, and keep their
  // pace. Otherwise a few lost ones would be a silence.
  const Duration lasts = partners.empty() ? timing_.proxy : timing_.proxy_heartbeat;
  board.beat(index, real_now + lasts - timing_.proxy);
}

bool ProxyHeartbeats::needs_deputy(const Membership& member, bool waits_for_stopped,
                                   Time real_now) const {
  const RecoveryBoard board = member.board();
  const uint32_t self = member.layout->local_index(member.self);
  if (waits_for_stopped) return self > 0 && is_overdue(member, board.pulse(0), real_now);
  for (uint32_t index = 0; index < self; ++index) {
    if (!is_overdue(member, board.pulse(index), real_now)) return false;
  }
  return self >= kHeartbeatRings;
}

// A rank that is still starting needs nobody, and the kernel would be asked again and again.
bool ProxyHeartbeats::is_overdue(const Membership& member, Time pulse, Time real_now) const {
  return real_now - pulse >= timing_.proxy && !(pulse == Time(0) && member.starting);
}

bool ProxyHeartbeats::finish_round(DatagramSink& sink, Time real_now) {
  const bool any = !owed_.empty();
  for (const auto& [starved, to] : std::exchange(owed_, {})) {
    sink.send(to, encode(ProxyHeartbeat{starved, real_now}));
  }
  running_.clear();
  return any;
}

}  // namespace lc::protocol::recovery
