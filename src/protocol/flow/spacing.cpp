#include "protocol/flow/spacing.hpp"

#include <algorithm>

namespace lc::protocol {

void HeldPayloads::push(Envelope&& envelope, Time due) {
  const size_t index = index_of(envelope.to);
  if (index == receivers_.size()) receivers_.emplace_back();
  Receiver& receiver = receivers_[index];
  Fifo<Envelope>& payloads = receiver.payloads;
  payloads.push(std::move(envelope));
  for (size_t at = payloads.size() - 1; at > 0 && payloads[at].urgency < payloads[at - 1].urgency;
       --at)
    std::swap(payloads[at], payloads[at - 1]);
  if (index < count_) return;
  receiver.rank = payloads.front().to;
  receiver.due = due;
  ++count_;
  update_due();
}

Envelope HeldPayloads::pop() {
  Envelope envelope = receivers_[first_due_].payloads.pop();
  remove_if_served(first_due_);
  return envelope;
}

void HeldPayloads::set_due(JobRank to, Time due) {
  const size_t index = index_of(to);
  if (index < count_ && std::exchange(receivers_[index].due, due) != due) update_due();
}

void HeldPayloads::cancel(CommId comm) {
  for (size_t index = count_; index-- > 0;) {
    receivers_[index].payloads.erase_if([&](const Envelope& held) { return held.comm == comm; });
    remove_if_served(index);
  }
}

void HeldPayloads::remove_if_served(size_t index) {
  if (!receivers_[index].payloads.empty()) return;
  std::swap(receivers_[index], receivers_[--count_]);
  update_due();
}

void HeldPayloads::update_due() {
  const std::span<const Receiver> waiting = std::span(receivers_).first(count_);
  first_due_ = std::ranges::min_element(waiting, {}, &Receiver::due) - waiting.begin();
  due_ = empty() ? kNever : waiting[first_due_].due;
}

}  // namespace lc::protocol
