#include "protocol/recovery/quarantine.hpp"

#include "base/hash.hpp"

namespace lc::protocol::recovery {

namespace {

// The questions that all nodes together may send to one that is still paused. Its socket usually
// holds 500 datagrams, and must have room for the alarm. A communicator so large that this leaves
// no second try needs a Lockstep.
constexpr uint32_t kMostUnanswered = 160;

}  // namespace

// Waiting is futile if the last quarantine has taken most of the time between two pauses.
void Quarantine::begin() {
  const Time now = clock_.now();
  round_due_at_ = now < ends_at_ + timing_.quarantine ? now : kNever;
  ends_at_ = now + timing_.quarantine;
  resumed_at_ = real_now();
  open_.clear();
}

bool Quarantine::is_clear(const Membership& member) const {
  return member.layout->node_count() == 1 ||
         member.board().inquiries().all_clear_at.load() >= resumed_at_;
}

void Quarantine::begin_round() {
  round_due_at_ = lasts() ? clock_.now() + timing_.probe : kNever;
  nodes_left_ = kMostDatagramsAtOnce;
  ++round_;
}

std::optional<Time> Quarantine::inquire(const Membership& member) {
  if (!lasts() || is_clear(member)) return std::nullopt;
  const Time now = real_now();
  std::atomic<Time>& busy_until = member.board().inquiries().busy_until;
  if (!open_.contains(member.id)) {
    if (now < busy_until.load()) return std::nullopt;
    std::vector<bool> clear(member.layout->node_count());
    clear[member.node()] = true;
    open_.emplace(member.id, OpenInquiry{now, std::move(clear)});
  }
  busy_until = now + timing_.heartbeat;
  OpenInquiry& open = open_.at(member.id);
  ask(member, open);
  if (kMostUnanswered / member.layout->node_count() > 1) return std::nullopt;
  return open.began_at;
}

// One pass through the nodes, or a part of it. Each node begins with a different one.
void Quarantine::ask(const Membership& member, OpenInquiry& open) {
  const uint32_t node_count = member.layout->node_count();
  const uint32_t pass = open.turn / node_count;
  const Bytes question = encode(Inquiry{member.id, open.began_at});
  for (; open.turn < (pass + 1) * node_count; ++open.turn) {
    const NodeId node = (member.node() + open.turn) % node_count;
    if (open.clear[node]) continue;
    const std::span<const Rank> ranks = member.layout->ranks_on(node);
    Contact& contact = contacts_[member.members[ranks[0]]];
    if (nodes_left_ == 0 && contact.asked_in_round != round_) return;
    if (!may_ask(contact, node_count)) continue;
    const JobRank any = member.members[ranks[mix(real_now().count(), node) % ranks.size()]];
    const JobRank informant = contact.informant.value_or(any);
    courier_.send(informant, member.id, question);
    if (pass > 0 && any != informant) courier_.send(any, member.id, question);
  }
}

// The questions of all communicators share datagrams, so a node counts once in a round. It is asked
// about only one of them until it has shown that it runs.
bool Quarantine::may_ask(Contact& contact, uint32_t node_count) {
  if (contact.asked_in_round == round_) return contact.runs;
  // A node that has been paused for all that time has been sent the alarm.
  if (clock_.now() - contact.asked_at >= timing_.quarantine) contact.unanswered = 0;
  if (contact.unanswered >= kMostUnanswered / node_count) return false;
  contact.runs = contact.unanswered++ == 0 && resumed_at_ <= contact.answered_at;
  contact.asked_at = clock_.now();
  contact.asked_in_round = round_;
  --nodes_left_;
  return true;
}

void Quarantine::handle(const Membership& member, JobRank from, const Inquiry& inquiry) {
  const std::optional<Rank> rank = member.rank_of(from);
  if (!rank || member.ledger->frozen()) return;
  const NodeId node = member.layout->node_of(*rank);
  Contact& contact = contacts_[member.members[member.layout->ranks_on(node)[0]]];
  contact.unanswered = 0;
  if (!inquiry.is_answer)
    return courier_.send(from, member.id, encode(Inquiry{member.id, inquiry.began_at, true}));
  contact.answered_at = std::max(contact.answered_at, inquiry.began_at);
  const auto found = open_.find(member.id);
  if (found == open_.end() || found->second.began_at != inquiry.began_at) return;
  if (found->second.clear[node]) return;
  contact.informant = from;
  found->second.clear[node] = true;
  if (!std::ranges::all_of(found->second.clear, std::identity{})) return;
  member.board().inquiries().all_clear_at = inquiry.began_at;
  member.board().inquiries().busy_until = Time(0);
  open_.erase(found);
}

}  // namespace lc::protocol::recovery
