#pragma once

// Tells silence from a queue in front of this node's link. When the link slows down, the job's own
// data fills that queue at once, and every heartbeat waits behind it. The node then sees something
// that no loss looks like: data keeps arriving, while none of its ranks hears from any partner. For
// as long as that lasts, and a little longer, it suspects nobody.
//
// The data may also be the last that a stopped peer's kernel still had to send, so the Supervisor
// bounds the wait, and deducts it from the time for recovery. Other nodes are not delayed: a
// node that hears any partner does not wait, and they hear this one.
//
// The ranks of a node pool what they have seen on the Boards of their communicators. All times here
// are real ones.

#include "protocol/recovery/membership.hpp"
#include "protocol/recovery/timing.hpp"

namespace lc::protocol::recovery {

class Ingress {
 public:
  explicit Ingress(const Timing& timing) : timing_(timing) {}

  void note_data(Time at) { data_at_ = std::max(data_at_, at); }
  void note_partner(Time heard_at) { heard_at_ = std::max(heard_at_, heard_at); }
  // For every communicator, before `judge` and after new notes.
  void pool(const Membership& member);
  void judge();

  // How much longer than usual a silence that began `at` may last.
  Duration allowance(Time at) const;

 private:
  const Timing& timing_;
  Time data_at_{0};
  Time heard_at_{0};
  Time queued_at_ = -kNever / 2;  // When data last came while partners were not heard.
};

}  // namespace lc::protocol::recovery
