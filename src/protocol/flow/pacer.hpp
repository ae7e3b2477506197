#pragma once

// Decides when each of a node's messages goes to the network. There is one for an engine, shared by
// all its communicators.
//
// A queue in the network is first in, first out, and on a lossless fabric it also blocks unrelated
// traffic. So payloads wait here instead, where small and urgent messages can overtake them. A
// payload is held back for two reasons: this node's link has enough queued (backlog_limit.hpp), or
// the receiver is congested and wants to be asked first (grant_scheduler.hpp). A payload that waits
// for a grant lets others pass, so a slow or dead receiver delays only its own. Messages without a
// payload never wait.
//
// Behind a queue that the node cannot see, payloads are also let out at the link's rate
// (rate_limit.hpp). A sender whose packets are lost asks for grants by itself.
//
// Pacing only ever changes when things are sent. Nodes may even have different settings.

#include "protocol/flow/backlog_limit.hpp"
#include "protocol/flow/grant_scheduler.hpp"
#include "protocol/flow/rate_limit.hpp"

namespace lc::protocol {

class Pacer {
 public:
  // Until when a link counts a byte as backlog. A socket can say what has left the node, but a card
  // that reads payloads by itself knows only what the receiver has acknowledged.
  enum class Backlog : uint8_t { kUntilLeft, kUntilAcknowledged };
  // One that shares its core with a computing rank is away for milliseconds, and only a long
  // backlog keeps its link busy meanwhile.
  enum class Driver : uint8_t { kHasOwnCore, kSharesCore };

  explicit Pacer(Pacing pacing, Backlog backlog = Backlog::kUntilLeft,
                 Driver driver = Driver::kHasOwnCore)
      : pacing_(pacing),
        backlog_(backlog),
        driver_(driver),
        grant_scheduler_(pacing, estimator_, outbox_) {}
  Pacer(const Pacer&) = delete;

  void push(Envelope&& envelope) { outbox_.push(std::move(envelope)); }
  // The next envelope to send, stamped. `backlog_bytes` are as the link counts them.
  std::optional<Envelope> poll(Time now, uint64_t backlog_bytes);
  // When to poll again, even if nothing has arrived and the backlog has not moved.
  Time poll_timeout() const {
    return std::min({limit_.poll_timeout(), grant_scheduler_.poll_timeout(), rate_wait_end_});
  }
  // For everything that arrives, even if its communicator is gone.
  void handle_arrival(Time now, JobRank from, const Stamp& stamp, uint64_t payload_bytes);
  // Whatever had reached the node by `time` has been passed to handle_arrival.
  void handle_caught_up(Time time) { estimator_.handle_caught_up(time); }
  void handle_loss(Time now, JobRank to);
  // Drops the payloads that a communicator still has waiting.
  void cancel(CommId comm);

  // Whether anything waits, other than for a grant.
  bool has_envelopes() const { return !outbox_.empty(); }
  // In front of this node's link, for the latest payloads.
  Duration queue_delay() const { return estimator_.queue_delay(); }
  bool awaits_backlog() const { return has_envelopes() && rate_wait_end_ == kNever; }
  const LinkProfile& link() const { return estimator_.profile(); }
  uint64_t window_bytes(Time now) const { return grant_scheduler_.window_bytes(now); }

 private:
  // The payloads for one receiver that requires grants.
  struct Gate {
    Time lease_end{0};
    Time lossy_until{0};
    std::vector<Envelope> held;  // The most urgent first.
    size_t asked = 0;            // And not granted yet. Never 0 while any are held.
  };

  bool link_has_room(Time now, uint64_t backlog_bytes);
  bool needs_grant(Time now, const Envelope& envelope) const;
  void hold(Time now, Envelope envelope);
  void ask_for_the_rest(Time now, Gate& gate);
  void handle_grant(Time now, JobRank from, const Stamp& grant);

  Pacing pacing_;
  Backlog backlog_;
  Driver driver_;
  Outbox outbox_;
  QueueEstimator estimator_;
  BacklogLimit limit_;
  RateLimit rate_limit_;
  Time rate_wait_end_ = kNever;
  GrantScheduler grant_scheduler_;
  FlatMap<Gate> gates_;  // By receiver.
};

}  // namespace lc::protocol
