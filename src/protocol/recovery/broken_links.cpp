#include "protocol/recovery/broken_links.hpp"

#include <algorithm>
#include <bit>
#include <set>
#include <tuple>

namespace lc::protocol::recovery {

namespace {

using Sign = BrokenLink::Sign;
using Standing = BrokenLink::Standing;

constexpr int kStandings = static_cast<int>(Standing::kBeset) + 1;

// A total order, so that merging is commutative. No two links of a node have the same `from ^ to`,
// so among equals the nodes take turns, and those that are kept tell of as many as they can.
bool weighs_more(const BrokenLink& a, const BrokenLink& b) {
  return std::tuple(a.sign, b.standing, b.reporters_total, a.from ^ a.to, a.from) <
         std::tuple(b.sign, a.standing, a.reporters_total, b.from ^ b.to, b.from);
}

bool ends_at(const BrokenLink& link, NodeId node) { return link.from == node || link.to == node; }

// By node, how many of the links that it has reported were not kept.
std::map<NodeId, int> count_unlisted(const std::vector<BrokenLink>& links) {
  std::map<NodeId, int> counts;
  for (const BrokenLink& link : links)
    counts[link.from] = std::max<int>(counts[link.from], link.reporters_total);
  for (const BrokenLink& link : links) {
    if (link.from != link.to && counts[link.from] > 0) --counts[link.from];
  }
  return counts;
}

int precedence(NodeId node, const BrokenLinks::Standings& standings) {
  const auto found = standings.find(node);
  if (found == standings.end()) return 0;
  return found->second == Standing::kBeset ? 1 : -1;
}

}  // namespace

bool BrokenLinks::report(BrokenLink link) {
  for (const BrokenLink& each : links_) {
    if (each.from != link.from || each.to != link.to) continue;
    link.sign = std::min(link.sign, each.sign);
    link.reporters_total = std::max(link.reporters_total, each.reporters_total);
    link.standing = std::max(link.standing, each.standing);
  }
  return insert(link);
}

bool BrokenLinks::insert(const BrokenLink& link) {
  const auto same = std::ranges::find_if(
      links_, [&](const BrokenLink& each) { return each.from == link.from && each.to == link.to; });
  if (same != links_.end() || is_full()) {
    BrokenLink& replaced = same != links_.end() ? *same : links_.back();
    if (!weighs_more(link, replaced)) return false;
    replaced = link;
  } else {
    links_.push_back(link);
  }
  std::ranges::sort(links_, weighs_more);
  return true;
}

bool BrokenLinks::insert(const BrokenLinks& others) {
  if (others == *this) return false;
  bool changed = false;
  for (const BrokenLink& link : others.links_) changed |= insert(link);
  return changed;
}

std::vector<BrokenLink> BrokenLinks::unexplained() const {
  const auto was_away = [&](NodeId node) {
    return std::ranges::any_of(
        links_, [&](const BrokenLink& each) { return each.from == node && each.to == node; });
  };
  std::vector<BrokenLink> links = links_;
  std::erase_if(links, [&](auto& link) { return link.sign != Sign::kCut && was_away(link.to); });
  return links;
}

bool BrokenLinks::explains(NodeId node) const {
  return std::ranges::any_of(unexplained(), [&](const BrokenLink& link) {
    return link.sign <= Sign::kSuspected && link.to == node;
  });
}

bool BrokenLinks::has_report_from(NodeId node) const {
  return std::ranges::count(unexplained(), node, &BrokenLink::from) > 0;
}

BrokenLinks::Standings BrokenLinks::standings() const {
  Standings standings;
  for (const BrokenLink& link : links_) {
    if (link.standing != Standing::kUnknown)
      standings[link.from] = std::max(standings[link.from], link.standing);
  }
  return standings;
}

BrokenLinks::Cover BrokenLinks::cover(NodeId suspect, const Standings& standings,
                                      std::optional<NodeId> spared) const {
  const Sign least_to_blame = has_cut() ? Sign::kStuck : Sign::kSuspected;
  std::map<NodeId, int> unlisted = count_unlisted(links_);
  Cover cover;
  for (std::vector<BrokenLink> open = unexplained(); !open.empty();) {
    std::map<NodeId, std::set<NodeId>> far_ends;
    for (const BrokenLink& link : open) {
      far_ends[link.from].insert(link.to);
      far_ends[link.to].insert(link.from);
    }
    const auto badness = [&](const auto& entry) {
      const auto& [node, ends] = entry;
      return std::tuple(spared && ends.contains(*spared), precedence(node, standings),
                        std::ssize(ends) + unlisted[node], node == suspect,
                        std::ranges::count(open, node, &BrokenLink::to), node);
    };
    const NodeId worst = std::ranges::max_element(far_ends, {}, badness)->first;
    const auto obliges = [&](auto& link) {
      return ends_at(link, worst) && link.sign <= least_to_blame;
    };
    cover.nodes.push_back(worst);
    if (std::ranges::any_of(open, obliges)) cover.blamed.push_back(worst);
    std::erase_if(open, [&](const BrokenLink& link) { return ends_at(link, worst); });
  }
  return cover;
}

bool BrokenLinks::fits(uint32_t node_count) const {
  return std::ranges::all_of(
      links_, [&](const BrokenLink& link) { return std::max(link.from, link.to) < node_count; });
}

// Tightly, since the Courier sends a second datagram after each that is not short.
void BrokenLinks::encode(WireWriter& out) const {
  NodeId highest = 0;
  for (const BrokenLink& link : links_) highest = std::max({highest, link.from, link.to});
  const auto node_bytes = static_cast<uint8_t>(ceil_div(std::bit_width(highest), 8));
  out.put(static_cast<uint8_t>(links_.size()), node_bytes);
  for (const BrokenLink& link : links_) {
    const int kind = static_cast<int>(link.sign) * kStandings + static_cast<int>(link.standing);
    out.put(static_cast<uint8_t>(kind), link.reporters_total);
    for (const NodeId node : {link.from, link.to})
      out.put_raw(std::as_bytes(std::span(&node, 1)).first(node_bytes));
  }
}

std::optional<BrokenLinks> BrokenLinks::decode(WireReader& in) {
  const auto count = in.get<uint8_t>();
  const auto node_bytes = in.get<uint8_t>();
  if (node_bytes > sizeof(NodeId)) return std::nullopt;
  BrokenLinks links;
  for (uint32_t i = 0; i < count; ++i) {
    const auto kind = in.get<uint8_t>();
    BrokenLink link{static_cast<Sign>(kind / kStandings), in.get<uint8_t>()};
    link.standing = static_cast<Standing>(kind % kStandings);
    for (NodeId* node : {&link.from, &link.to})
      std::ranges::copy(in.get_raw(node_bytes), reinterpret_cast<std::byte*>(node));
    if (link.sign > Sign::kQuiet || (link.sign == Sign::kAway) != (link.from == link.to))
      return std::nullopt;
    links.insert(link);
  }
  if (!in.ok() || links.links_.size() != count) return std::nullopt;
  return links;
}

}  // namespace lc::protocol::recovery
