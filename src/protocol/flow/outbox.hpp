#pragma once

#include <array>
#include <bit>

#include "base/fifo.hpp"
#include "protocol/flow/pacing.hpp"

namespace lc::protocol {

// A message with its destination, communicator, priority and pacing header.
struct Envelope {
  JobRank to;  // The process that runs the receiving node's participant.
  CommId comm;
  Urgency urgency;
  Message message;  // Like `comm`, unused if the stamp says that there is none.
  Stamp stamp;
};

// Encodes the header and the message. The payload is sent separately, and `to` and `urgency` are
// not sent.
void encode(const Envelope& envelope, Bytes& out);
[[nodiscard]] bool decode(ByteView bytes, Envelope& envelope, MessageParts& parts);

// The messages that wait for a node's link, from all its communicators: the most urgent first, and
// otherwise in order. They wait here rather than in the network, where nothing could overtake them.
class Outbox {
 public:
  void push(Envelope&& envelope) {
    const auto urgency = static_cast<size_t>(envelope.urgency);
    queues_[urgency].push(std::move(envelope));
    queues_[urgency].prefetch_next_place();
    occupied_ |= 1U << urgency;
  }
  // Control messages are offered even if the link has no room.
  std::optional<Envelope> poll(bool link_has_room);
  // Drops the payloads that a communicator still has waiting.
  void cancel(CommId comm);
  bool empty() const { return occupied_ == 0; }
  bool has_control() const {
    return std::countr_zero(occupied_) <= static_cast<int>(Urgency::kControl);
  }
  // Of the envelope that `poll` would give. There must be one.
  JobRank next_receiver() const { return queues_[std::countr_zero(occupied_)].front().to; }

 private:
  std::optional<Envelope> take_front(size_t urgency);

  uint32_t occupied_ = 0;  // A bit for each queue that is not empty.
  std::array<Fifo<Envelope>, kUrgencies> queues_;
};

}  // namespace lc::protocol
