#include "protocol/commit/roll_call.hpp"

#include <utility>

#include "base/wire.hpp"

namespace lc::protocol {

namespace {
constexpr uint32_t kRadix = 16;
constexpr size_t kMostNamed = 8192;  // What fits a message.
}  // namespace

Complaint deadline_missed(std::vector<Rank> absent) {
  std::ranges::sort(absent);
  return {LC_CAUSE_DEADLINE, std::move(absent), "they had not arrived by the deadline"};
}

bool RollCall::handles(const Message& message) {
  return std::holds_alternative<Overdue>(message.topic) ||
         std::holds_alternative<Absent>(message.topic);
}

NodeId RollCall::parent() const { return (self_ - 1) / kRadix; }

NodeRange RollCall::children() const {
  return NodeRange{self_ * kRadix + 1, (self_ + 1) * kRadix + 1} & layout_.all_nodes();
}

// Nothing for an inquiry that a newer one has replaced.
RollCall::Roll* RollCall::find(Seq seq, uint32_t round) {
  if (round == 0) return &deadlines_.try_emplace(seq, Roll{seq}).first->second;
  const auto order = std::tie(seq, round) <=> std::tie(inquiry_.seq, inquiry_.round);
  if (std::is_gt(order)) inquiry_ = {seq, round};
  return std::is_lt(order) ? nullptr : &inquiry_;
}

void RollCall::request(Seq seq, uint32_t round) {
  Roll* roll = find(seq, round);
  if (!roll || std::exchange(roll->requested, true)) return;
  if (self_ == 0) return call(*roll);
  tell(parent(), *roll, Overdue{round});
}

void RollCall::handle_message(NodeId from, const Message& message) {
  const auto* overdue = std::get_if<Overdue>(&message.topic);
  const uint32_t round = overdue ? overdue->round : std::get<Absent>(message.topic).round;
  const bool from_child = children().contains(from);
  Roll* roll = find(message.seq, round);
  if (!roll) return;
  if (overdue) return from_child ? request(message.seq, round) : call(*roll);
  if (from_child && roll->answers_missing > 0) {
    add(*roll, message.value);
    --roll->answers_missing;
    answer_if_complete(*roll);
  } else if (!from_child && round > 0) {
    roll->absent.clear();
    add(*roll, message.value);
    announce(*roll);
  }
}

void RollCall::call(Roll& roll) {
  if (std::exchange(roll.called, true)) return;
  const std::vector<Rank> own = host_.absent_ranks(roll.seq);
  add(roll, std::as_bytes(std::span(own)));
  roll.answers_missing = children().size();
  for (NodeId child = children().first; child < children().end; ++child) {
    tell(child, roll, Overdue{roll.round});
  }
  answer_if_complete(roll);
}

void RollCall::add(Roll& roll, ByteView list) const {
  const size_t most = roll.round == 0 ? kMostNamed : Absentees{}.ranks.size();
  for (WireReader reader(list); reader.rest().size() >= sizeof(Rank);) {
    const auto rank = reader.get<Rank>();
    if (rank < layout_.rank_count() && roll.absent.size() < most) roll.absent.push_back(rank);
  }
}

void RollCall::answer_if_complete(const Roll& roll) {
  if (roll.answers_missing > 0) return;
  if (self_ != 0) return tell(parent(), roll, Absent{roll.round});
  if (roll.round > 0) return announce(roll);
  if (!roll.absent.empty()) host_.complain(deadline_missed(roll.absent));
}

void RollCall::announce(const Roll& roll) {
  for (NodeId child = children().first; child < children().end; ++child) {
    tell(child, roll, Absent{roll.round});
  }
  if (!absentees_) return;
  Absentees found{roll.seq, roll.round, static_cast<uint32_t>(roll.absent.size())};
  std::ranges::copy(roll.absent, found.ranks.begin());
  *absentees_ = found;
}

void RollCall::tell(NodeId to, const Roll& roll, Message::Topic topic) {
  const ByteView list =
      std::holds_alternative<Absent>(topic) ? std::as_bytes(std::span(roll.absent)) : ByteView();
  host_.send(to, roll.round == 0 ? Urgency::kControl : Urgency::kExpress,
             {roll.seq, {}, topic, Bytes(list.begin(), list.end())});
}

}  // namespace lc::protocol
