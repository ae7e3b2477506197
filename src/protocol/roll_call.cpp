#include "protocol/roll_call.hpp"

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

void RollCall::request(Seq seq) {
  if (std::exchange(rolls_[seq].requested, true)) return;
  if (self_ == 0) return call(seq);
  host_.send(parent(), Urgency::kControl, {seq, {}, Overdue{}});
}

void RollCall::handle_message(NodeId from, const Message& message) {
  if (std::holds_alternative<Overdue>(message.topic)) {
    return children().contains(from) ? request(message.seq) : call(message.seq);
  }
  Roll& roll = rolls_[message.seq];
  if (roll.answers_missing == 0) return;
  for (WireReader reader(message.value); reader.rest().size() >= sizeof(Rank);) {
    const auto rank = reader.get<Rank>();
    if (rank < layout_.rank_count() && roll.absent.size() < kMostNamed) roll.absent.push_back(rank);
  }
  --roll.answers_missing;
  answer_if_complete(message.seq);
}

void RollCall::call(Seq seq) {
  Roll& roll = rolls_[seq];
  if (std::exchange(roll.called, true)) return;
  roll.absent = host_.absent_ranks(seq);
  roll.answers_missing = children().size();
  for (NodeId child = children().first; child < children().end; ++child) {
    host_.send(child, Urgency::kControl, {seq, {}, Overdue{}});
  }
  answer_if_complete(seq);
}

void RollCall::answer_if_complete(Seq seq) {
  const Roll& roll = rolls_[seq];
  if (roll.answers_missing > 0) return;
  if (self_ != 0) {
    const ByteView list = std::as_bytes(std::span(roll.absent));
    host_.send(parent(), Urgency::kControl, {seq, {}, Absent{}, Bytes(list.begin(), list.end())});
  } else if (!roll.absent.empty()) {
    host_.complain(deadline_missed(roll.absent));
  }
}

}  // namespace lc::protocol
