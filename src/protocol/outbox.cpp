#include "protocol/outbox.hpp"

namespace lc::protocol {

void Outbox::push(Parcel parcel) {
  ++waiting_;
  queues_[static_cast<size_t>(parcel.urgency)].push_back(std::move(parcel));
}

std::optional<Parcel> Outbox::poll(bool link_has_room) {
  if (empty()) return std::nullopt;
  for (std::deque<Parcel>& queue : queues_) {
    if (queue.empty()) continue;
    if (queue.front().urgency > Urgency::kControl && !link_has_room) break;
    Parcel parcel = std::move(queue.front());
    queue.pop_front();
    --waiting_;
    return parcel;
  }
  return std::nullopt;
}

void Outbox::cancel(CommId comm) {
  for (std::deque<Parcel>& queue : queues_) {
    waiting_ -= std::erase_if(queue, [&](const Parcel& parcel) { return parcel.comm == comm; });
  }
}

}  // namespace lc::protocol
