#pragma once

// Tells a lost peer from congestion on this node's incoming link. When the link slows down, the
// job's own data fills its queue at once, and every heartbeat waits behind that data. No loss looks
// like this: data keeps arriving, yet none of the node's ranks gets a fresh heartbeat. Peers that
// were silent during such a time are given the longest timeout that the 2 s deadline allows.
//
// The data may also be the last that a stopped peer's kernel still had to send, so the Supervisor
// bounds the wait, and deducts it from the time for recovery. Other nodes are not delayed: a
// node that hears any partner does not wait, and they hear this one.
//
// The ranks of a node pool what they have seen on their communicators' RecoveryBoards. All times
// here are wall-clock times, not RunningClock's.

#include "protocol/recovery/membership.hpp"
#include "protocol/recovery/timing.hpp"

namespace lc::protocol::recovery {

class IngressMonitor {
 public:
  explicit IngressMonitor(const Timing& timing) : timing_(timing) {}

  void note_data(Time at) { data_at_ = std::max(data_at_, at); }
  void note_heartbeat(Time sent_at) { sent_at_ = std::max(sent_at_, sent_at); }
  // For every communicator, before `judge` and after new notes.
  void pool(const Membership& member);
  void judge();

  bool saw_queue_since(Time time) const { return queued_at_ > time; }

 private:
  const Timing& timing_;
  Time data_at_{0};
  Time sent_at_{0};
  Time queued_at_ = -kNever / 2;  // When data last came while partners were not heard.
};

}  // namespace lc::protocol::recovery
