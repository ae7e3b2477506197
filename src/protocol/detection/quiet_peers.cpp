#include "protocol/detection/quiet_peers.hpp"

namespace lc::protocol::recovery {

namespace {

// The transport repeats its report every 100 ms while a stall lasts, whatever the timeout.
constexpr Duration kMemory = std::chrono::milliseconds(300);

// The others do not count, or a node that talks to many would seem the worst off.
size_t count_surveyed(const Membership& member, const std::map<NodeId, bool>& quiet) {
  const uint32_t nodes = member.layout->node_count();
  size_t count = 0;
  for (uint32_t index = 0; index < nodes_surveyed(nodes); ++index)
    count += quiet.count(surveyed_node(member.node(), index, nodes));
  return count;
}

}  // namespace

void QuietPeers::note(JobRank peer, Time now) {
  Spell& spell = spells_.try_emplace(peer, Spell{now, now}).first->second;
  if (now - spell.latest > kMemory) spell.first = now;
  spell.latest = now;
}

std::vector<BrokenLink> QuietPeers::links(const Membership& member, const Timing& timing,
                                          bool behind_queue, bool is_surveyed, Time now) {
  std::erase_if(spells_, [&](const auto& entry) { return now - entry.second.latest > kMemory; });
  std::map<NodeId, bool> is_stuck;
  for (const auto& [peer, spell] : spells_) {
    const std::optional<Rank> rank = member.rank_of(peer);
    if (!rank || member.is_local(*rank)) continue;
    is_stuck[member.layout->node_of(*rank)] |=
        !behind_queue && spell.latest - spell.first >= timing.silence;
  }
  const size_t missed = is_surveyed ? count_surveyed(member, is_stuck) : is_stuck.size();
  const auto total = static_cast<uint8_t>(std::min<size_t>(missed, UINT8_MAX));
  std::vector<BrokenLink> links;
  links.reserve(is_stuck.size());
  for (const auto& [node, stuck] : is_stuck) {
    using enum BrokenLink::Sign;
    links.push_back({stuck ? kStuck : kQuiet, total, member.node(), node});
  }
  return links;
}

}  // namespace lc::protocol::recovery
