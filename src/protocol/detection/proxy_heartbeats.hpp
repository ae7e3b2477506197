#pragma once

// Tells a rank that is starved of CPU from one that is stopped. On an oversubscribed core a
// watchdog thread can wait a second to run, but seldom all of a node's at once. So whichever rank
// does run looks for overdue pulses on the RecoveryBoard, and asks the kernel about those
// processes. If one is runnable, this rank acts as its proxy: it updates its pulse and sends its
// heartbeats to other nodes. A stopped or dead rank gets no proxy, so it is detected no later than
// otherwise.

#include <map>
#include <set>

#include "protocol/recovery/membership.hpp"
#include "protocol/recovery/message.hpp"
#include "protocol/recovery/timing.hpp"

namespace lc::protocol::recovery {

class ProxyHeartbeats {
 public:
  ProxyHeartbeats(const Timing& timing, const IsRunning& is_running)
      : timing_(timing), is_running_(is_running) {}

  // Acts for the ranks that this one watches, and for those that send heartbeats to other nodes.
  void cover(const Membership& member, Time real_now);
  // Whether all the node's heartbeat senders have stopped, and this is its lowest rank that has
  // not. It must then watch other nodes itself, or a cut would go unnoticed until they resume.
  // Where stopped ranks are waited for, it is enough that the first has stopped: only the first
  // ring is sure to cross a cut, and a stop raises no alarm of its own. All the others are then
  // deputies, since each new one would start its timeout afresh. Call after `cover`.
  bool needs_deputy(const Membership& member, bool waits_for_stopped, Time real_now) const;
  // Sends each heartbeat once, however many communicators called for it. Returns whether there
  // were any, in which case the next round is due as early as for a probe.
  bool finish_round(DatagramSink& sink, Time real_now);

 private:
  void cover(const Membership& member, uint32_t index, Time real_now);
  bool is_overdue(const Membership& member, Time pulse, Time real_now) const;

  const Timing& timing_;
  const IsRunning& is_running_;
  std::map<JobRank, bool> running_;             // The kernel's answers in this round.
  std::set<std::pair<JobRank, JobRank>> owed_;  // For whom, to whom.
};

}  // namespace lc::protocol::recovery
