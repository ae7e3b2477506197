#pragma once

#include <array>
#include <bit>

#include "base/fifo.hpp"
#include "protocol/flow/pacing.hpp"

namespace lc::protocol {

// A message with its destination, communicator, priority and pacing header.
struct Envelope {
  Envelope() = default;
  // GCC would clear an aggregate before it filled it.
  Envelope(JobRank receiver, CommId its_comm, Urgency its_urgency, Message&& content = {},
           Stamp::Kind kind = Stamp::Kind::kMessage)
      : to(receiver), urgency(its_urgency), comm(its_comm), message(std::move(content)) {
    stamp.kind = kind;
  }

  JobRank to = 0;  // The process that runs the receiving node's participant.
  Urgency urgency{};
  CommId comm = 0;
  Message message;  // Like `comm`, unused if the stamp says that there is none.
  Stamp stamp;
};

// Encodes the header and the message. The payload is sent separately, and `to` and `urgency` are
// not sent. The result lies at the start of `room`, which only ever grows.
ByteView encode(const Envelope& envelope, Bytes& room);
[[nodiscard]] bool decode(ByteView bytes, Envelope& envelope, MessageParts& parts);

// The messages that wait for a node's link, from all its communicators: the most urgent first, and
// otherwise in order. They wait here rather than in the network, where nothing could overtake them.
class Outbox {
 public:
  void push(JobRank to, CommId comm, Urgency urgency, Message&& message,
            Stamp::Kind kind = Stamp::Kind::kMessage) {
    Fifo<Envelope>& queue = queues_[static_cast<size_t>(urgency)];
    queue.push_made([&] { return Envelope(to, comm, urgency, std::move(message), kind); });
    queue.prefetch_next_place();
    occupied_ |= 1U << static_cast<size_t>(urgency);
  }
  // These two are for the most urgent one.
  Envelope& front() { return queues_[std::countr_zero(occupied_)].front(); }
  void drop_front() {
    Fifo<Envelope>& queue = queues_[std::countr_zero(occupied_)];
    queue.drop_front();
    if (queue.empty()) occupied_ &= occupied_ - 1;
    if (queue.size() > 1) prefetch_lines<3>(&queue[1]);  // It may have waited long.
  }
  // Drops the payloads that a communicator still has waiting.
  void cancel(CommId comm);
  bool empty() const { return occupied_ == 0; }
  bool has_control() const {
    return std::countr_zero(occupied_) <= static_cast<int>(Urgency::kControl);
  }

 private:
  uint32_t occupied_ = 0;  // A bit for each queue that is not empty.
  std::array<Fifo<Envelope>, kUrgencies> queues_;
};

}  // namespace lc::protocol
