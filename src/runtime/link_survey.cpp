#include "runtime/link_survey.hpp"

#include "protocol/recovery/overlay.hpp"

namespace lc::runtime {

namespace {

// Both are too short for an envelope.
constexpr std::array kProbe{std::byte{0}};
constexpr std::array kRequest{std::byte{1}};

}  // namespace

void LinkSurvey::request(JobRank peer, net::Transport& transport) {
  transport.send(peer, net::Lane::kExpress, kRequest, {});
}

bool LinkSurvey::is_request(ByteView head) { return std::ranges::equal(head, kRequest); }

void LinkSurvey::conduct(const Group& group, net::Transport& transport, Time now) {
  if (now < due_at_) return;
  due_at_ = now + timeout_ / 2;
  const protocol::recovery::Overlay overlay(group.layout().node_count(),
                                            protocol::recovery::kCommitteeSeats);
  for (uint32_t seat = 0; seat < overlay.seat_count(); ++seat) {
    const NodeId node = overlay.node_at(seat);
    if (node != group.info.node())
      transport.send(group.engine_of(node), net::Lane::kControl, kProbe, {});
  }
}

}  // namespace lc::runtime
