#include "protocol/recovery/gossip.hpp"

#include "base/hash.hpp"
#include "protocol/recovery/roll.hpp"

namespace lc::protocol::recovery {

namespace {

constexpr int kNewsAtOnce = 4;
constexpr int kRepeatsAtOnce = 2;
constexpr int kWaitingInABacklog = 2;
constexpr uint32_t kMaxUnanswered = 4;
// Were every node isolated, the committee would get at most this many appeals in each interval.
constexpr uint32_t kCommitteeBudget = 1024;
constexpr size_t kStrandedAtOnce = 4;

}  // namespace

Gossip::Gossip(const Membership& member, const Timing& timing)
    : member_(member),
      timing_(timing),
      backlog_(member.board().link().lag),
      committee_turn_(member.node()),
      stranded_turn_(member.node()) {
  const Overlay overlay = member.overlay();
  const auto link_to = [&](NodeId node) {
    return Link{node, static_cast<uint16_t>(mix(member.self, node)),
                overlay.seat_of(member.node()) != 0 && overlay.seat_of(node) != 0};
  };
  for (const NodeId node : overlay.links(member.node())) links_.push_back(link_to(node));
  for (uint32_t seat = 0; seat < overlay.seat_count(); ++seat) {
    const NodeId node = overlay.node_at(seat);
    if (node != member.node() && !is_linked(node)) far_seats_.push_back(link_to(node));
  }
}

bool Gossip::is_linked(NodeId node) const {
  return std::ranges::find(links_, node, &Link::node) != links_.end();
}

Gossip::Link* Gossip::find(NodeId node) {
  for (std::vector<Link>* links : {&links_, &far_seats_}) {
    const auto found = std::ranges::find(*links, node, &Link::node);
    if (found != links->end()) return &*found;
  }
  return nullptr;
}

void Gossip::heard(Rank rank, bool unasked) {
  Link* link = find(member_.layout->node_of(rank));
  if (link == nullptr) return;
  if (unasked || !link->contact) link->contact = rank;
  link->unanswered = 0;
}

void Gossip::declined(Rank rank) {
  Link* link = find(member_.layout->node_of(rank));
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

void Gossip::note_change(const RecoveryState& known) {
  RecoveryState rest = known;
  rest.ballot = rest.proposed = 0;
  rest.promised = rest.accepted = 0;
  const bool is_for_all = besides_ballot_.merge(rest, place_of(member_.self, *member_.layout));
  for (Link& link : links_) link.has_news |= is_for_all || link.joins_seats;
}

void Gossip::tell_all_again() {
  for (Link& link : links_) link.has_news = true;
}

Time Gossip::collect_due(bool isolated, Time now, std::vector<Rank>& due) {
  if (rested_at(now) <= now) address_due(isolated, now, due);
  Time next = kNever;
  for (const Link& link : links_)
    next = std::min(next, std::max(due_at(link), link.has_news ? news_due_at_ : repeats_due_at_));
  return std::max(next, rested_at(now));
}

Time Gossip::rested_at(Time now) const {
  return sent_at_ + sent_to_ * std::min(backlog(now) / kWaitingInABacklog,
                                        timing_.longest_rest(member_.layout->node_count()));
}

void Gossip::address_due(bool isolated, Time now, std::vector<Rank>& due) {
  // The turns are scattered, so that the nodes do not all begin with the same few.
  std::ranges::sort(links_, {},
                    [](const Link& link) { return std::tie(link.sent_at, link.turn, link.node); });
  int count = 0;
  if (news_due_at_ <= now) {
    const bool to_all = backlog_.usual_lag() >= timing_.slow_lag && backlog(now) < gap();
    count = address_links(true, to_all ? link_count() : kNewsAtOnce, now, due);
    news_due_at_ = now + timing_.gossip_gap(count);
  }
  if (repeats_due_at_ <= now) {
    const int repeats = address_links(false, kRepeatsAtOnce, now, due);
    if (repeats > 0) repeats_due_at_ = now + timing_.poll;
    count += repeats;
  }
  if (committee_due_at_ <= now) {
    count += address_committee(isolated, now, due);
    committee_due_at_ =
        now + timing_.repeat_gap(link_count()) *
                  static_cast<int>(ceil_div(member_.layout->node_count(), kCommitteeBudget));
  }
  if (count == 0) return;
  sent_at_ = now;
  sent_to_ = count;
}

// Returns how many were due.
int Gossip::address_links(bool with_news, int most, Time now, std::vector<Rank>& due) {
  int count = 0;
  for (Link& link : links_) {
    if (link.has_news != with_news || due_at(link) > now) continue;
    address(link, now, due);
    link.has_news = false;
    if (++count == most) break;
  }
  return count;
}

void Gossip::collect_stranded(const RankSet& present, Time now, std::vector<Rank>& due) {
  if (now < stranded_due_at_) return;
  stranded_due_at_ = now + timing_.far_slow_gap / 4;
  const Layout& layout = *member_.layout;
  const auto is_absent = [&](NodeId node) { return lacks_node(present, node, layout); };
  const size_t full = due.size() + kStrandedAtOnce;
  for (uint32_t i = 0; i < layout.node_count() && due.size() < full; ++i) {
    const NodeId node = ++stranded_turn_ % layout.node_count();
    if (!is_absent(node) || !std::ranges::all_of(member_.overlay().links(node), is_absent))
      continue;
    const std::span<const Rank> ranks = layout.ranks_on(node);
    due.push_back(ranks[stranded_turn_ / layout.node_count() % ranks.size()]);
  }
}

Time Gossip::due_at(const Link& link) const {
  if (!link.sent_at) return Time::min();
  if (link.unanswered >= kMaxUnanswered) return *link.sent_at + timing_.slow_gap(link_count());
  return *link.sent_at + (link.has_news ? gap() : timing_.repeat_gap(link_count()));
}

void Gossip::address(Link& link, Time now, std::vector<Rank>& due) const {
  link.sent_at = now;
  const std::span<const Rank> ranks = member_.layout->ranks_on(link.node);
  if (++link.unanswered > kMaxUnanswered) link.contact.reset();
  if (link.contact) {
    due.push_back(*link.contact);
    return;
  }
  // Together, the node's neighbours then try about all of its ranks at once.
  const size_t together =
      link.declined ? std::max(2 * ranks.size(), kMostDatagramsAtOnce) : ranks.size();
  for (size_t i = 0; i < std::min(ranks.size(), ceil_div(together, links_.size())); ++i) {
    due.push_back(ranks[link.turn++ % ranks.size()]);
  }
}

// A seat that has ended this node's isolation may be its only way of being heard, so one is kept.
int Gossip::address_committee(bool isolated, Time now, std::vector<Rank>& due) {
  const uint32_t most = isolated && backlog(now) < gap()
                            ? std::max(kCommitteeBudget / member_.layout->node_count(), 1U)
                            : 1;
  int count = 0;
  for (size_t i = 0; i < far_seats_.size() && std::cmp_less(count, most); ++i) {
    Link& seat = far_seats_[committee_turn_++ % far_seats_.size()];
    if (!isolated && !seat.contact) continue;
    if (seat.unanswered >= kMaxUnanswered && now - *seat.sent_at < timing_.far_slow_gap) continue;
    address(seat, now, due);
    ++count;
  }
  return count;
}

}  // namespace lc::protocol::recovery
