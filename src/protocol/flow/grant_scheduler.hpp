#pragma once

// The receiving half of pacing: receiver-driven flow control, in the manner of Homa's grants.
//
// Normally senders need no permission. A queue that holds only this node's own payloads does no
// harm, since the link is busy with useful work. But when other traffic makes payloads wait, the
// recent senders are given a *lease*: a time during which they must ask before they send. Requests
// are granted, the most urgent first, as far as they fit a congestion *window*, which adapts to
// keep the link busy and its queue short. The leases end when nobody waits any more, or the other
// traffic has long been gone.
//
// All times are multiples of the *turnaround*: about what it takes from a grant to its payload.
//
// Every ask is answered. A grant that is not used in time leaves the window, and the other asks of
// that peer are granted outside it: a peer that is dead, paused or has dropped its payloads costs
// the others one such wait.

#include <deque>

#include "protocol/flow/outbox.hpp"
#include "protocol/flow/queue_estimator.hpp"

namespace lc::protocol {

class GrantScheduler {
 public:
  // Grants go into `outbox`.
  GrantScheduler(Pacing pacing, const QueueEstimator& estimator, Outbox& outbox)
      : pacing_(pacing),
        estimator_(estimator),
        outbox_(outbox),
        window_bytes_(pacing.window_bytes) {}

  void handle_ask(Time now, JobRank from, const Stamp& ask);
  // After the estimator has seen it.
  void handle_payload(Time now, JobRank from, uint64_t bytes, bool granted);
  void handle_timeout(Time now);
  Time poll_timeout() const { return asks_.empty() ? kNever : grants_.front().expiry; }

  // Zero while senders need no grant.
  uint64_t window_bytes(Time now) const;

 private:
  struct Ask {
    JobRank from;
    Urgency urgency;
    uint64_t bytes;  // Of each.
    uint16_t payloads;
  };
  struct Grant {
    JobRank to;
    uint64_t bytes;
    Time expiry;
  };

  Duration turnaround() const;
  bool congested() const;
  bool released(Time now) const;
  void steer(uint64_t bytes);
  void lease_to_recent_senders(Time now);
  void grant_what_fits(Time now);
  void send_grant(Time now, JobRank to, uint16_t payloads);

  Pacing pacing_;
  const QueueEstimator& estimator_;
  Outbox& outbox_;
  uint64_t window_bytes_;
  std::deque<Ask> asks_;      // The most urgent first. Empty if there are no grants.
  std::deque<Grant> grants_;  // Not used yet, the oldest first.
  uint64_t granted_bytes_ = 0;
  std::deque<JobRank> recent_senders_;  // Of each of the latest payloads.
  FlatMap<Time> lease_ends_;            // By sender.
  Time last_lease_end_{0};
  Time foreign_seen_{0};
};

}  // namespace lc::protocol
