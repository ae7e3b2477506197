#include "protocol/flow/outbox.hpp"

#include "base/cache.hpp"
#include "base/wire.hpp"

namespace lc::protocol {

void encode(const Envelope& envelope, Bytes& out) {
  WireWriter(out).put(envelope.stamp, envelope.comm);
  if (envelope.stamp.has_message()) encode(envelope.message, out);
}

bool decode(ByteView bytes, Envelope& envelope) {
  WireReader reader(bytes);
  reader.get_into(envelope.stamp, envelope.comm);
  if (!reader.ok() || envelope.stamp.kind > Stamp::Kind::kGrant) return false;
  return !envelope.stamp.has_message() || decode(reader.rest(), envelope.message);
}

void Outbox::push_front(Envelope&& envelope) {
  queues_[static_cast<size_t>(envelope.urgency)].push_front(std::move(envelope));
  ++waiting_;
}

std::optional<Envelope> Outbox::poll(bool link_has_room) {
  std::optional<Envelope> envelope;
  const size_t urgencies = link_has_room ? kUrgencies : static_cast<size_t>(Urgency::kControl) + 1;
  for (Fifo<Envelope>& queue : std::span(queues_).first(urgencies)) {
    if (queue.empty()) continue;
    envelope.emplace(std::move(queue.front()));
    queue.drop_front();
    --waiting_;
    if (!queue.empty()) prefetch(&queue.front(), sizeof(Envelope));  // It may have waited long.
    break;
  }
  return envelope;
}

void Outbox::cancel(CommId comm) {
  for (Fifo<Envelope>& queue : queues_) {
    waiting_ -= queue.erase_if([&](const Envelope& envelope) {
      return envelope.comm == comm && envelope.message.payload;
    });
  }
}

}  // namespace lc::protocol
