#pragma once

#include <array>
#include <deque>

#include "protocol/host.hpp"

namespace lc::protocol {

// A message on its way out of a node.
struct Parcel {
  JobRank to;  // The process that runs the receiving node's participant.
  CommId comm;
  Urgency urgency;
  Message message;
};

// The messages that wait for a node's link, from all its communicators: the most urgent first, and
// otherwise in order. They wait here rather than in the network, where nothing could overtake them.
class Outbox {
 public:
  void push(Parcel parcel);
  // Control messages are offered even if the link has no room.
  std::optional<Parcel> poll(bool link_has_room);
  // Drops what a communicator still has waiting.
  void cancel(CommId comm);
  bool empty() const { return waiting_ == 0; }

 private:
  std::array<std::deque<Parcel>, kUrgencies> queues_;
  size_t waiting_ = 0;
};

}  // namespace lc::protocol
