#include "protocol/flow/outbox.hpp"

#include "base/cache.hpp"
#include "base/wire.hpp"

namespace lc::protocol {

void encode(const Envelope& envelope, Bytes& out) {
  WireWriter(out).put(envelope.stamp, envelope.comm);
  if (envelope.stamp.has_message()) encode(envelope.message, out);
}

bool decode(ByteView bytes, Envelope& envelope, MessageParts& parts) {
  WireReader reader(bytes);
  reader.get_into(envelope.stamp, envelope.comm);
  if (!reader.ok() || envelope.stamp.kind > Stamp::Kind::kNotice) return false;
  return !envelope.stamp.has_message() || decode(reader.rest(), envelope.message, parts);
}

std::optional<Envelope> Outbox::poll(bool link_has_room) {
  if (link_has_room ? empty() : !has_control()) return std::nullopt;
  return take_front(std::countr_zero(occupied_));
}

std::optional<Envelope> Outbox::take_front(size_t urgency) {
  Fifo<Envelope>& queue = queues_[urgency];
  std::optional<Envelope> envelope(std::move(queue.front()));
  queue.drop_front();
  if (queue.empty()) {
    occupied_ &= ~(1U << urgency);
  } else {
    prefetch(&queue.front(), sizeof(Envelope));  // It may have waited long.
  }
  return envelope;
}

void Outbox::cancel(CommId comm) {
  for (size_t urgency = 0; urgency < kUrgencies; ++urgency) {
    queues_[urgency].erase_if([&](const Envelope& envelope) {
      return envelope.comm == comm && envelope.message.payload;
    });
    if (queues_[urgency].empty()) occupied_ &= ~(1U << urgency);
  }
}

}  // namespace lc::protocol
