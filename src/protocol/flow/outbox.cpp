#include "protocol/flow/outbox.hpp"

#include "base/wire.hpp"

namespace lc::protocol {

ByteView encode(const Envelope& envelope, Bytes& room) {
  RoomWriter writer(room);
  writer.put(envelope.stamp, envelope.comm);
  if (envelope.stamp.has_message()) encode(envelope.message, writer);
  if (envelope.stamp.kind == Stamp::Kind::kScript) writer.put_raw(envelope.message.value());
  return writer.written();
}

bool decode(ByteView bytes, Envelope& envelope, MessageParts& parts) {
  WireReader reader(bytes);
  reader.get_into(envelope.stamp, envelope.comm);
  if (!reader.ok() || envelope.stamp.kind > Stamp::Kind::kNotice) return false;
  return !envelope.stamp.has_message() || decode(reader.rest(), envelope.message, parts);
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
