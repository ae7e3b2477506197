#pragma once

// Tells a lost peer from congestion on this node's incoming link. When the link slows down, its
// queue may fill at once, and every heartbeat waits there or finds no room. No loss looks like
// this: bytes keep arriving, yet none of the node's ranks gets a fresh heartbeat. Peers that were
// silent during such a time are given longer, and while it lasts, all that the 2 s deadline allows.
//
// The bytes may also be the last that a stopped peer's kernel still had to send, so the Supervisor
// bounds the wait. Other nodes are not delayed: a
// node that hears any partner does not wait, and they hear this one.
//
// The ranks of a node pool what they have seen on their communicators' RecoveryBoards. All times
// here are wall-clock times, not RunningClock's.

#include "protocol/recovery/membership.hpp"
#include "protocol/recovery/timing.hpp"

namespace lc::protocol::recovery {

// Asks the kernel how many bytes the node's interface has received, for any program.
using ReceivedBytes = std::function<uint64_t()>;

class IngressMonitor {
 public:
  IngressMonitor(const Timing& timing, ReceivedBytes received_bytes)
      : timing_(timing), received_bytes_(std::move(received_bytes)) {}

  void note_data(Time at) { data_at_ = std::max(data_at_, at); }
  void note_heartbeat(Time sent_at, Time now);
  // For every communicator, before `judge` and after new notes.
  void pool(const Membership& member);
  void judge();

  bool saw_queue_since(Time time) const { return queued_at_ > time; }
  bool is_behind_queue(Time now) const { return saw_queue_since(now - timing_.queue_memory); }

 private:
  void read_interface(Time now);

  const Timing& timing_;
  const ReceivedBytes received_bytes_;
  Time data_at_{0};
  Time sent_at_{0};
  Time queued_at_ = kLongAgo;  // When bytes last came while partners were not heard.
  Time read_at_ = kLongAgo;
  uint64_t bytes_then_ = 0;
};

}  // namespace lc::protocol::recovery
