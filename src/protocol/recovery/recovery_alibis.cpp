// How a Recovery tells a rank that is lost from one whose machine has only stalled.
//
// A roll call is much shorter than a stall that must evict nobody, so missing it shows nothing. But
// whatever has raised the alarm had silenced its victims when the trouble began. A rank that was
// seen well after that has an *alibi*, and those who saw it answer the roll call for it. If it
// stays silent, the next communicator finds that. A stall that began too early for an alibi ends
// before the roll call does.

#include "protocol/detection/time_limits.hpp"
#include "protocol/recovery/blame.hpp"
#include "protocol/recovery/recovery.hpp"

namespace lc::protocol::recovery {

Duration Recovery::patience() const {
  return recovery::patience(timing_, board_.link().for_verdict, 0);
}

Time Recovery::roll_call_lasts_until() const {
  return deadline_.began_at() + timing_.alibi + patience();
}

// Those who can answer for themselves get some time for that, since they also report their links.
bool Recovery::takes_alibis(Time now) const {
  return known_.proposed == 0 && now - deadline_.began_at() >= patience() &&
         std::max(answered_at_, started_at_) <=
             now - timing_.heartbeat - board_.link().for_verdict.load();
}

bool Recovery::is_struck(NodeId node) const { return struck_nodes(known_, member_).contains(node); }

void Recovery::judge_partner(Rank partner, Time heard_at, Time whole_at, Time now) {
  if (!takes_alibis(now)) return;
  const NodeId node = member_.layout->node_of(partner);
  if (whole_at > deadline_.began_at() + timing_.alibi && !is_struck(node)) {
    for (const Rank rank : member_.layout->ranks_on(node)) {
      if (!known_.present.contains(place(rank))) stalled_.insert(rank);
    }
  } else if (now - heard_at >= patience() && lacks_node(known_.present, node, *member_.layout)) {
    note_gone(partner);
  }
}

void Recovery::judge_local_pulses(Time now) {
  if (known_.proposed != 0) return;
  const Time alibis_from = clock_.real_time_of(deadline_.began_at() + timing_.alibi);
  for (const Rank rank : member_.local_ranks()) {
    const uint32_t index = member_.layout->local_index(rank);
    if (known_.present.contains(place(rank)) || known_.gone.contains(rank) ||
        !board_.takes_part(index))
      continue;
    const Time pulse = board_.pulse(index);
    if (pulse > alibis_from && takes_alibis(now)) {
      if (!std::ranges::binary_search(suspects(known_, member_), rank)) stalled_.insert(rank);
    } else if (clock_.ran_since(pulse) >= std::max(patience(), timing_.silence) &&
               !is_running_(member_.members[rank])) {
      note_gone(rank);
    }
  }
}

}  // namespace lc::protocol::recovery
