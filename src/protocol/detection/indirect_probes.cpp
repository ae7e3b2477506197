#include "protocol/detection/indirect_probes.hpp"

#include <ranges>

namespace lc::protocol::recovery {

void IndirectProbes::probe(const Membership& member, Rank peer, const Timing& timing,
                           Courier& courier, Time now) {
  Peer& state = peers_.try_emplace(peer, Peer{now - unvouched(peer, now), now}).first->second;
  if (now < state.probe_due_at) return;
  // After so many in vain the peer may be paused, and its socket must keep room for the verdict.
  const bool in_vain = now - state.vouched_at >= timing.silence;
  state.probe_due_at = now + (in_vain ? timing.heartbeat : timing.quick_probe);
  const std::vector<Membership::Relays> routes = member.routes_to(member.layout->node_of(peer));
  if (routes.empty()) return;
  IndirectProbe probe{member.id, member.members[peer], now, {member.members[peer]}};
  for (const NodeId node :
       std::views::reverse(routes[(member.self + state.turn++) % routes.size()])) {
    const JobRank relay = member.members[member.layout->ranks_on(node).back()];
    probe.ahead.insert(probe.ahead.begin(), relay);
    probe.ahead.push_back(relay);
  }
  probe.ahead.push_back(member.members[member.self]);
  const JobRank first = probe.take_next_leg();
  courier.send(first, member.id, encode(std::move(probe)));
}

void IndirectProbes::handle_answer(Rank peer, Time sent_at, Time now) {
  const auto found = peers_.find(peer);
  if (found == peers_.end() || sent_at > now) return;
  found->second.vouched_at = std::max(found->second.vouched_at, sent_at);
}

Duration IndirectProbes::unvouched(Rank peer, Time now) {
  if (!began_at_) began_at_ = now;
  const auto found = peers_.find(peer);
  return now - (found == peers_.end() ? *began_at_ : found->second.vouched_at);
}

}  // namespace lc::protocol::recovery
