#include "protocol/flow/outbox.hpp"

#include "base/cache.hpp"
#include "base/wire.hpp"

namespace lc::protocol {

void encode(const Envelope& envelope, Bytes& out) {
  WireWriter(out).put(envelope.stamp, envelope.comm);
  if (envelope.stamp.has_message()) encode(envelope.message, out);
}

std::optional<Envelope> decode_envelope(ByteView bytes) {
  Envelope envelope{};
  WireReader reader(bytes);
  reader.get_into(envelope.stamp, envelope.comm);
  if (!reader.ok() || envelope.stamp.kind > Stamp::Kind::kGrant) return std::nullopt;
  if (!envelope.stamp.has_message()) return envelope;
  std::optional<Message> message = decode(reader.rest());
  if (!message) return std::nullopt;
  envelope.message = std::move(*message);
  return envelope;
}

void Outbox::push(Envelope envelope) {
  ++waiting_;
  queues_[static_cast<size_t>(envelope.urgency)].push_back(std::move(envelope));
}

void Outbox::push_front(Envelope envelope) {
  ++waiting_;
  queues_[static_cast<size_t>(envelope.urgency)].push_front(std::move(envelope));
}

std::optional<Envelope> Outbox::poll(bool link_has_room) {
  if (empty()) return std::nullopt;
  for (std::deque<Envelope>& queue : queues_) {
    if (queue.empty()) continue;
    if (queue.front().urgency > Urgency::kControl && !link_has_room) break;
    Envelope envelope = std::move(queue.front());
    queue.pop_front();
    --waiting_;
    if (!queue.empty()) prefetch(&queue.front(), sizeof(Envelope));  // It may have waited long.
    return envelope;
  }
  return std::nullopt;
}

void Outbox::cancel(CommId comm) {
  for (std::deque<Envelope>& queue : queues_) {
    waiting_ -= std::erase_if(queue, [&](const Envelope& envelope) {
      return envelope.comm == comm && envelope.message.payload;
    });
  }
}

}  // namespace lc::protocol
