// What a Recovery sends, and to whom.

#include "protocol/recovery/recovery.hpp"

namespace lc::protocol::recovery {

// The node's other ranks would otherwise notice the freeze only at their next beat.
std::vector<Rank> Recovery::ranks_to_wake(Time now) {
  std::vector<Rank> due;
  if (now < local_call_at_) return due;
  const std::span<const Rank> ranks = member_.local_ranks();
  for (uint32_t index = 0; index < ranks.size(); ++index) {
    if (!board_.is_awake(index)) due.push_back(ranks[index]);
  }
  local_call_at_ = now + timing_.probe;
  return due;
}

Time Recovery::gossip_for_node(Time now) {
  std::vector<Rank> due = ranks_to_wake(now);
  const Duration age = now - started_at_;
  // Among busy machines a majority takes long to hear, and appeals would only hold the seats up.
  if (std::exchange(seats_heard_, known_.awake) != known_.awake) seat_heard_at_ = now;
  const bool isolated =
      !heard_majority() && std::min(age, now - seat_heard_at_) >= timing_.isolation;
  if (changed_) gossip_.note_change(known_);
  changed_ = false;
  const Time next = gossip_.collect_due(isolated, now, due);
  const bool has_seat = own_seat() != 0;
  if (has_seat && known_.present.contains(place(member_.self)) && age >= timing_.isolation)
    gossip_.collect_stranded(known_.present, now, due);
  send(due, true);
  if (age >= timing_.unanswered_alarm && !heard_majority()) send_alarms(due);
  return next;
}

// The Courier may be waiting for an answer that this node cannot hear. Paused ranks have little
// room, so each is told only once, and again for each of this node's two accusations.
void Recovery::send_alarms(std::span<const Rank> ranks) {
  const auto accused = static_cast<int>(std::ranges::count_if(kSides, [&](Side side) {
    return known_.accusations.contains(member_.neighbour(side), opposite(side));
  }));
  for (const Rank rank : ranks) {
    const auto [entry, is_first] = alarmed_.try_emplace(rank, accused);
    if (!is_first && std::exchange(entry->second, accused) == accused) continue;
    courier_.send(member_.members[rank], member_.id,
                  encode_gossip(/*wants_reply=*/true, /*archived=*/false, member_.id,
                                encode_for_gossip(false), deadline_.age()),
                  Courier::Try::kAlarm);
  }
}

Bytes Recovery::encode_for_gossip(bool with_results) const {
  if (!excerpt_.runs()) return encode(known_, with_results);
  RecoveryState told = known_;
  told.present = *excerpt_.runs();
  return encode(told, with_results);
}

// Results are most of a state, and are left out for a rank that seems to have them. If it has
// not, its own gossip shows that.
void Recovery::send(std::span<const Rank> ranks, bool wants_reply) {
  if (ranks.empty()) return;
  std::array<Bytes, 2> datagrams;
  for (const Rank rank : ranks) {
    const auto held = results_held_.find(rank);
    const bool may_lack =
        (held == results_held_.end() ? settled_ : held->second) < known_.results_end;
    Bytes& datagram = datagrams[may_lack ? 1 : 0];
    if (datagram.empty()) {
      datagram = encode_gossip(wants_reply, /*archived=*/false, member_.id,
                               encode_for_gossip(may_lack), deadline_.age());
    }
    courier_.send(member_.members[rank], member_.id, datagram);
  }
}

}  // namespace lc::protocol::recovery
