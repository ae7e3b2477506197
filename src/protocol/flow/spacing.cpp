#include "protocol/flow/spacing.hpp"

#include <algorithm>
#include <bit>

namespace lc::protocol {

void HeldPayloads::push(Envelope&& envelope, Time due) {
  const size_t index = index_of(envelope.to);
  if (index == receivers_.size()) {
    spare_lists_.reserve(std::bit_ceil(receivers_.size() + spare_lists_.size() + 1));
    if (spare_lists_.empty()) spare_lists_.emplace_back();
    receivers_.push_back({envelope.to, due, std::move(spare_lists_.back())});
    spare_lists_.pop_back();
  }
  due_ = std::min(due_, receivers_[index].due);
  std::vector<Envelope>& payloads = receivers_[index].payloads;
  const auto place =
      std::ranges::lower_bound(payloads, envelope.urgency, std::greater(), &Envelope::urgency);
  payloads.insert(place, std::move(envelope));
}

Envelope HeldPayloads::pop() {
  const auto first = std::ranges::min_element(receivers_, {}, &Receiver::due);
  Envelope envelope = std::move(first->payloads.back());
  first->payloads.pop_back();
  update_due();
  return envelope;
}

void HeldPayloads::set_due(JobRank to, Time due) {
  const size_t index = index_of(to);
  if (index == receivers_.size()) return;
  receivers_[index].due = due;
  update_due();
}

void HeldPayloads::cancel(CommId comm) {
  for (Receiver& receiver : receivers_)
    std::erase_if(receiver.payloads, [&](const Envelope& held) { return held.comm == comm; });
  update_due();
}

size_t HeldPayloads::index_of(JobRank rank) const {
  return std::ranges::find(receivers_, rank, &Receiver::rank) - receivers_.begin();
}

void HeldPayloads::update_due() {
  for (Receiver& receiver : receivers_) {
    if (receiver.payloads.empty()) spare_lists_.push_back(std::move(receiver.payloads));
  }
  std::erase_if(receivers_, [](const Receiver& receiver) { return receiver.payloads.empty(); });
  due_ = empty() ? kNever : std::ranges::min_element(receivers_, {}, &Receiver::due)->due;
}

}  // namespace lc::protocol
