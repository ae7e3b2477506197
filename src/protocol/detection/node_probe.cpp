#include "protocol/detection/node_probe.hpp"

namespace lc::protocol::recovery {

namespace {

// Most silences come from a busy core. One rank's answer is enough then, and waking them all would
// add to the load.
constexpr size_t kFirstProbed = 4;

}  // namespace

void NodeProbe::note_silence(Duration left, const Timing& timing, Time now) {
  if (left > timing.silence - timing.indirect) {
    state_ = State::kIdle;
    return;
  }
  if (state_ == State::kIdle) {
    state_ = State::kProbing;
    began_at_ = now;
    widens_at_ = now + timing.heartbeat;
    ends_at_ = now + timing.shortest_node_probe;
  }
  if (state_ == State::kProbing) ends_at_ = std::max(ends_at_, now + left);
}

Time NodeProbe::advance(const Membership& member, NodeId node, Detector& detector, Time now) {
  if (state_ == State::kIdle || state_ == State::kAnswered) return kNever;
  const std::span<const Rank> ranks = member.layout->ranks_on(node);
  const auto answered = [&](Rank rank) {
    return detector.heard_since(member.members[rank], began_at_);
  };
  if (std::ranges::any_of(ranks, answered)) {
    state_ = State::kAnswered;
  } else if (now >= ends_at_ || state_ == State::kFoundNobody) {
    state_ = State::kFoundNobody;
  } else {
    const size_t count = now < widens_at_ ? std::min(ranks.size(), kFirstProbed) : ranks.size();
    for (const Rank rank : ranks.first(count)) detector.probe_if_due(member.members[rank], now);
    return ends_at_;
  }
  return kNever;
}

}  // namespace lc::protocol::recovery
