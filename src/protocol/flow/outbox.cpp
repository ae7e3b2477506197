#include "protocol/flow/outbox.hpp"

#include "base/wire.hpp"

namespace lc::protocol {

void encode(const Parcel& parcel, Bytes& out) {
  WireWriter(out).put(parcel.stamp, parcel.comm);
  if (parcel.stamp.has_message()) encode(parcel.message, out);
}

std::optional<Parcel> decode_parcel(ByteView bytes) {
  Parcel parcel{};
  WireReader reader(bytes);
  reader.get_into(parcel.stamp, parcel.comm);
  if (!reader.ok() || parcel.stamp.kind > Stamp::Kind::kGrant) return std::nullopt;
  if (!parcel.stamp.has_message()) return parcel;
  std::optional<Message> message = decode(reader.rest());
  if (!message) return std::nullopt;
  parcel.message = std::move(*message);
  return parcel;
}

void Outbox::push(Parcel parcel) {
  ++waiting_;
  queues_[static_cast<size_t>(parcel.urgency)].push_back(std::move(parcel));
}

void Outbox::push_front(Parcel parcel) {
  ++waiting_;
  queues_[static_cast<size_t>(parcel.urgency)].push_front(std::move(parcel));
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
    waiting_ -= std::erase_if(
        queue, [&](const Parcel& parcel) { return parcel.comm == comm && parcel.message.payload; });
  }
}

}  // namespace lc::protocol
