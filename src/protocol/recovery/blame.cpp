#include "protocol/recovery/blame.hpp"

#include "protocol/recovery/roll.hpp"

namespace lc::protocol::recovery {

namespace {

Complaint restate(const Complaint& first, std::vector<Rank> blamed, std::string why) {
  if (!first.detail.empty()) why += ", after " + first.detail;
  why.resize(std::min(why.size(), Complaint::kMaxDetailBytes));
  return {LC_CAUSE_LOST, std::move(blamed), std::move(why)};
}

// In a split, the beset seats speak for the links that were not kept. The other ends of their
// quiet links are on the larger side, whichever end the cover has taken.
bool leaves_majority(const BrokenLinks::Cover& cover, const RecoveryState& known,
                     const Overlay& overlay) {
  Seats left = (Seats{1} << overlay.seat_count()) - 1;
  for (const NodeId node : known.some_node_is_beset ? cover.blamed : cover.nodes)
    left &= ~overlay.seat_of(node);
  return overlay.is_majority(left & ~known.beset);
}

// Empty unless the job is split. If it is not, a node that reaches a majority may still be the one
// that explains the most. And a few silent links need no sides: they are all known.
BrokenLinks::Standings sides(const RecoveryState& known, const Overlay& overlay) {
  if (!known.some_node_is_beset || !(known.links.has_cut() || known.links.is_full())) return {};
  BrokenLinks::Standings standings = known.links.standings();
  for (uint32_t seat = 0; seat < overlay.seat_count(); ++seat) {
    if ((known.beset >> seat & 1) != 0)
      standings[overlay.node_at(seat)] = BrokenLink::Standing::kBeset;
  }
  return standings;
}

// Nothing if the complaint is not about a link.
std::optional<std::vector<NodeId>> nodes_at_fault(const RecoveryState& known,
                                                  const Membership& member) {
  if (known.complaint.blamed.empty()) return std::nullopt;
  const NodeId suspect = member.layout->node_of(known.complaint.blamed.front());
  if (!known.links.explains(suspect)) return std::nullopt;
  const BrokenLinks::Standings standings = sides(known, member.overlay());
  BrokenLinks::Cover cover = known.links.cover(suspect, standings);
  // Silence alone may be over by now, so it costs one node at a time.
  if (!known.links.has_cut()) return {{cover.blamed.front()}};
  // As in the quorum, node 0 breaks a tie between two halves.
  if (!leaves_majority(cover, known, member.overlay()))
    cover = known.links.cover(suspect, standings, 0);
  if (!leaves_majority(cover, known, member.overlay())) cover = {};
  return cover.blamed;
}

Complaint blame_for_links(const RecoveryState& known, const Membership& member) {
  const Complaint& first = known.complaint;
  const std::optional<std::vector<NodeId>> nodes = nodes_at_fault(known, member);
  if (!nodes) return first;
  if (nodes->empty()) return restate(first, {}, "too many links are broken to blame any node");
  std::vector<Rank> blamed;
  for (const NodeId node : *nodes) {
    const std::span<const Rank> ranks = member.layout->ranks_on(node);
    blamed.insert(blamed.end(), ranks.begin(), ranks.end());
  }
  std::ranges::sort(blamed);
  if (*nodes != std::vector{member.layout->node_of(first.blamed.front())})
    return restate(first, std::move(blamed), "the most links are broken there");
  // Only if that node misses others too is it clear that more than one of its ranks is affected.
  if (!known.links.has_report_from(nodes->front())) return first;
  return {LC_CAUSE_LOST, std::move(blamed), first.detail};
}

}  // namespace

Complaint assign_blame(const RecoveryState& known, const Membership& member) {
  std::vector<Rank> absent;
  for (Rank rank = 0; rank < member.layout->rank_count(); ++rank) {
    if (!known.present.contains(place_of(rank, *member.layout))) absent.push_back(rank);
  }
  if (absent.empty()) return blame_for_links(known, member);
  if (std::ranges::includes(known.complaint.blamed, absent)) return known.complaint;
  return restate(known.complaint, std::move(absent), "no answer to the roll call");
}

bool links_contradict_complaint(const RecoveryState& known, const Membership& member) {
  const std::optional<std::vector<NodeId>> nodes = nodes_at_fault(known, member);
  return nodes && *nodes != std::vector{member.layout->node_of(known.complaint.blamed.front())};
}

std::span<const Rank> suspects(const RecoveryState& known, const Membership& member) {
  const std::vector<Rank>& named = known.complaint.blamed;
  const auto nodes = known.links.has_cut() ? nodes_at_fault(known, member) : std::nullopt;
  if (nodes && std::ranges::count(*nodes, member.layout->node_of(named.front())) == 0) return {};
  return named;
}

std::set<NodeId> struck_nodes(const RecoveryState& known, const Membership& member) {
  const Layout& layout = *member.layout;
  std::set<NodeId> nodes;
  for (const Rank rank : suspects(known, member)) nodes.insert(layout.node_of(rank));
  for (const Rank rank : known.gone.ascending()) nodes.insert(layout.node_of(rank));
  return nodes;
}

std::optional<Seq> retried_after(const RecoveryState& known) {
  if (!known.decided || !known.proposal.complaint.blamed.empty()) return std::nullopt;
  return known.proposal.last_success;
}

}  // namespace lc::protocol::recovery
