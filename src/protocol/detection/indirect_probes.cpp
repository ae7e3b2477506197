#include "protocol/detection/indirect_probes.hpp"

namespace lc::protocol::recovery {

void IndirectProbes::probe(const Membership& member, Rank peer, const Timing& timing,
                           Courier& courier, Time now) {
  Peer& state = peers_.try_emplace(peer, Peer{now - unvouched(peer, now), now}).first->second;
  if (now < state.probe_due_at) return;
  // After so many in vain the peer may be paused, and its socket must keep room for the verdict.
  const bool in_vain = now - state.vouched_at >= timing.silence;
  state.probe_due_at = now + (in_vain ? timing.heartbeat : timing.quick_probe);
  const std::vector<NodeId> relays = member.relays_to(member.layout->node_of(peer));
  if (relays.empty()) return;
  const NodeId node = relays[(member.self + state.turn++) % relays.size()];
  courier.send(
      member.members[member.layout->ranks_on(node).back()], member.id,
      encode(IndirectProbe{IndirectProbe::Leg::kToRelay, member.id, member.members[peer], now}));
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

JobRank take_next_leg(IndirectProbe& indirect, JobRank from) {
  const bool turns_back = indirect.leg == IndirectProbe::Leg::kToPeer;
  const JobRank to = turns_back ? from : std::exchange(indirect.far_end, from);
  indirect.leg = static_cast<IndirectProbe::Leg>(static_cast<uint8_t>(indirect.leg) + 1);
  return to;
}

}  // namespace lc::protocol::recovery
