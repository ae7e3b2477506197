#pragma once

// Tells a starved rank from a stopped one. On a crowded core a control thread can wait a second for
// its turn, but seldom all of a node's at once. So whichever rank runs looks for overdue pulses on
// the RecoveryBoard, and asks the kernel about their owners. If one is only waiting for a core,
// that rank *stands in* for it: it gives its pulse, and sends its heartbeats to other nodes. Nobody
// stands in for a rank that is stopped or dead, which is therefore found as soon as without all
// this.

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

  // Covers the ranks that this one watches, and those that have a lane.
  void cover(const Membership& member, Time real_now);
  // Whether all the lanes have stopped, and this is the node's lowest rank that has not. It must
  // then watch other nodes, or a cut would go unnoticed until the lanes resume. Call after `cover`.
  bool needs_deputy(const Membership& member, Time real_now) const;
  // Sends each heartbeat once, however many communicators called for it.
  void finish_round(DatagramSink& sink, Time real_now);

 private:
  void cover(const Membership& member, uint32_t index, Time real_now);
  bool is_overdue(const Membership& member, Time pulse, Time real_now) const;

  const Timing& timing_;
  const IsRunning& is_running_;
  std::map<JobRank, bool> running_;             // The kernel's answers in this round.
  std::set<std::pair<JobRank, JobRank>> owed_;  // For whom, to whom.
};

}  // namespace lc::protocol::recovery
