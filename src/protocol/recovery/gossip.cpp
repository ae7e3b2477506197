#include "protocol/recovery/gossip.hpp"

#include "base/hash.hpp"

namespace lc::protocol::recovery {

namespace {

constexpr uint32_t kMaxUnanswered = 4;
// Were every node isolated, the committee would get about this many datagrams in each interval.
constexpr uint32_t kCommitteeBudget = 1024;

auto* find_link(auto& links, NodeId node) {
  const auto found = std::ranges::find_if(links, [&](auto& link) { return link.node == node; });
  return found == links.end() ? nullptr : &*found;
}

}  // namespace

Gossip::Gossip(const Membership& member, const Timing& timing)
    : member_(member), committee_turn_(member.node()) {
  for (const NodeId node : member.overlay().links(member.node())) {
    links_.push_back({node, static_cast<uint16_t>(mix(member.self, node))});
  }
  const auto count = static_cast<int>(links_.size());
  news_gap_ = timing.unit * count / 2;
  repeat_gap_ = timing.unit * std::clamp(2 * count, 20, 50);
  crawl_gap_ = timing.unit * std::max(8 * count, 20);
}

bool Gossip::is_linked(NodeId node) const { return find_link(links_, node) != nullptr; }

void Gossip::heard(Rank rank, bool unasked) {
  Link* link = find_link(links_, member_.layout->node_of(rank));
  if (link == nullptr) return;
  if (unasked || !link->contact) link->contact = rank;
  link->unanswered = 0;
}

void Gossip::declined(Rank rank) {
  Link* link = find_link(links_, member_.layout->node_of(rank));
  if (link == nullptr) return;
  if (link->contact == rank) link->contact.reset();
  link->declined = true;
}

std::vector<Rank> Gossip::contacts() const {
  std::vector<Rank> ranks;
  ranks.reserve(links_.size());
  for (const Link& link : links_) {
    ranks.push_back(link.contact.value_or(member_.layout->ranks_on(link.node).front()));
  }
  return ranks;
}

Time Gossip::collect_due(uint64_t version, bool isolated, Time now, std::vector<Rank>& due) {
  Time next = kNever;
  for (Link& link : links_) {
    if (due_at(link, version) <= now) {
      address(link, due);
      link.sent_at = now;
      link.sent_version = version;
    }
    next = std::min(next, due_at(link, version));
  }
  if (isolated && committee_due_at_ <= now) {
    address_committee(due);
    committee_due_at_ = now + repeat_gap_;
  }
  return next;
}

Time Gossip::due_at(const Link& link, uint64_t version) const {
  if (!link.sent_at) return Time::min();
  if (link.unanswered >= kMaxUnanswered) return *link.sent_at + crawl_gap_;
  return *link.sent_at + (link.sent_version != version ? news_gap_ : repeat_gap_);
}

void Gossip::address(Link& link, std::vector<Rank>& due) const {
  const std::span<const Rank> ranks = member_.layout->ranks_on(link.node);
  if (++link.unanswered > kMaxUnanswered) link.contact.reset();
  if (link.contact) {
    due.push_back(*link.contact);
  } else if (link.declined) {
    due.insert(due.end(), ranks.begin(), ranks.end());
  } else {
    // Together, the node's neighbours then try about all of its ranks at once.
    for (size_t i = 0; i < ceil_div(ranks.size(), links_.size()); ++i) {
      due.push_back(ranks[link.turn++ % ranks.size()]);
    }
  }
}

void Gossip::address_committee(std::vector<Rank>& due) {
  const Overlay overlay = member_.overlay();
  const uint32_t count = ceil_div(kCommitteeBudget, member_.layout->node_count());
  for (uint32_t i = 0; i < std::min(count, overlay.seat_count()); ++i) {
    const uint32_t turn = committee_turn_++;
    const NodeId node = overlay.node_at(turn % overlay.seat_count());
    if (node == member_.node() || is_linked(node)) continue;
    const std::span<const Rank> ranks = member_.layout->ranks_on(node);
    due.push_back(ranks[turn / overlay.seat_count() % ranks.size()]);
  }
}

}  // namespace lc::protocol::recovery
