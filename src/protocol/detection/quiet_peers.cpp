#include "protocol/detection/quiet_peers.hpp"

#include <bit>

namespace lc::protocol::recovery {

namespace {

// A node cannot tell that a link works, only that it has not stalled. But once a link is stuck, its
// survey has had the time to stall.
BrokenLink::Standing standing_of(Seats missed, bool survey_is_over, const Overlay& overlay) {
  using enum BrokenLink::Standing;
  if (overlay.is_majority(missed)) return kBeset;
  return survey_is_over ? kReachesMajority : kUnknown;
}

}  // namespace

std::vector<BrokenLink> QuietPeers::links(const Membership& member, const Timing& timing,
                                          bool behind_queue, bool is_surveyed, Time now) {
  std::erase_if(
      spells_, [&](const auto& entry) { return now - entry.second.latest > Timing::kStallMemory; });
  std::map<NodeId, bool> is_stuck;
  for (const auto& [peer, spell] : spells_) {
    const std::optional<Rank> rank = member.rank_of(peer);
    if (!rank || member.is_local(*rank)) continue;
    is_stuck[member.layout->node_of(*rank)] |= !behind_queue && spell.length() >= timing.silence;
  }
  const Overlay overlay = member.overlay();
  Seats missed = 0;
  bool survey_is_over = false;
  for (const auto& [node, stuck] : is_stuck) {
    missed |= overlay.seat_of(node);
    survey_is_over |= is_surveyed && stuck;
  }
  const BrokenLink::Standing standing = standing_of(missed, survey_is_over, overlay);
  // The others do not count, or a node that talks to many would seem the worst off.
  const size_t count = is_surveyed ? std::popcount(missed) : is_stuck.size();
  const auto total = static_cast<uint8_t>(std::min<size_t>(count, UINT8_MAX));
  std::vector<BrokenLink> links;
  links.reserve(is_stuck.size());
  for (const auto& [node, stuck] : is_stuck) {
    using enum BrokenLink::Sign;
    links.push_back({stuck ? kStuck : kQuiet, total, member.node(), node, standing});
  }
  return links;
}

}  // namespace lc::protocol::recovery
