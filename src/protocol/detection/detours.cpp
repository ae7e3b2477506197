#include "protocol/detection/detours.hpp"

namespace lc::protocol::recovery {

void Detours::probe(const Membership& member, Rank peer, const Timing& timing, DatagramSink& sink,
                    Time now) {
  Peer& state = peers_.try_emplace(peer, Peer{now - unvouched(peer, now), now}).first->second;
  if (now < state.probe_due_at) return;
  state.probe_due_at = now + timing.probe / 2;
  const std::vector<NodeId> relays =
      member.overlay().relays(member.node(), member.layout->node_of(peer));
  if (relays.empty()) return;
  const NodeId node = relays[(member.self + state.turn++) % relays.size()];
  sink.send(member.members[member.layout->ranks_on(node).back()],
            encode(Detour{Detour::Leg::kToRelay, member.id, member.members[peer], now}));
}

void Detours::handle_answer(Rank peer, Time sent_at, Time now) {
  const auto found = peers_.find(peer);
  if (found == peers_.end() || sent_at > now) return;
  found->second.vouched_at = std::max(found->second.vouched_at, sent_at);
}

Duration Detours::unvouched(Rank peer, Time now) {
  if (!began_at_) began_at_ = now;
  const auto found = peers_.find(peer);
  return now - (found == peers_.end() ? *began_at_ : found->second.vouched_at);
}

void pass_on(Detour detour, JobRank from, DatagramSink& sink) {
  const bool turns_back = detour.leg == Detour::Leg::kToPeer;
  const JobRank to = turns_back ? from : std::exchange(detour.far_end, from);
  detour.leg = static_cast<Detour::Leg>(static_cast<uint8_t>(detour.leg) + 1);
  sink.send(to, encode(detour));
}

}  // namespace lc::protocol::recovery
