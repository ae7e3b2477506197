#include "runtime/link_survey.hpp"

#include "protocol/recovery/broken_links.hpp"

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
  const uint32_t nodes = group.layout().node_count();
  for (uint32_t index = 0; index < protocol::recovery::nodes_surveyed(nodes); ++index) {
    const NodeId node = protocol::recovery::surveyed_node(group.info.node(), index, nodes);
    transport.send(group.engine_of(node), net::Lane::kControl, kProbe, {});
  }
}

}  // namespace lc::runtime
