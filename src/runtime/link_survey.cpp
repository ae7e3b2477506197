#include "runtime/link_survey.hpp"

#include "net/stall_clock.hpp"
#include "protocol/recovery/overlay.hpp"

namespace lc::runtime {

namespace {

// Both are too short for an envelope.
constexpr std::array kProbe{std::byte{0}};
constexpr std::array kRequest{std::byte{1}};

protocol::recovery::Overlay overlay_of(const Group& group) {
  return {group.layout().node_count(), protocol::recovery::kCommitteeSeats};
}

}  // namespace

void LinkSurvey::handle_stall(const Group& group, JobRank peer, Duration age,
                              net::Transport& transport, Time now) {
  const NodeId far_end =
      group.layout().node_of(std::ranges::find(group.members, peer) - group.members.begin());
  // A probe that stalls is first reported soon after its survey.
  const Duration after_survey = now - age - (due_at_ - period());
  if (overlay_of(group).seat_of(far_end) != 0 && after_survey > Duration(0) &&
      after_survey < 2 * net::StallClock::kFirstReport)
    return;
  const auto request = [&](NodeId node) {
    transport.send(group.engine_of(node), net::Lane::kExpress, kRequest, {});
  };
  request(far_end);
  group.local_index() > 0 ? request(group.info.node()) : conduct(group, transport, now);
}

bool LinkSurvey::is_request(ByteView head) { return std::ranges::equal(head, kRequest); }

void LinkSurvey::conduct(const Group& group, net::Transport& transport, Time now) {
  if (now < due_at_ || group.local_index() > 0) return;
  due_at_ = now + period();
  const protocol::recovery::Overlay overlay = overlay_of(group);
  for (uint32_t seat = 0; seat < overlay.seat_count(); ++seat) {
    const NodeId node = overlay.node_at(seat);
    if (node != group.info.node())
      transport.send(group.engine_of(node), net::Lane::kControl, kProbe, {});
  }
}

}  // namespace lc::runtime
