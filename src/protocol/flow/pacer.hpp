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
// Neither applies in a tunnel, unless the user has fixed a window (QueueEstimator::tunnelled).
//
// Pacing only ever changes when things are sent. Nodes may even have different settings.

#include "protocol/flow/backlog_limit.hpp"
#include "protocol/flow/grant_scheduler.hpp"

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
    return std::min(limit_.poll_timeout(), grant_scheduler_.poll_timeout());
  }
  // For everything that arrives, even if its communicator is gone.
  void handle_arrival(Time now, JobRank from, const Stamp& stamp, uint64_t payload_bytes);
  // Whatever had reached the node by `time` has been passed to handle_arrival.
  void handle_caught_up(Time time) { estimator_.handle_caught_up(time); }
  // Drops the payloads that a communicator still has waiting.
  void cancel(CommId comm);

  // Whether anything waits, other than for a grant.
  bool has_envelopes() const { return !outbox_.empty(); }
  // In front of this node's link, for the latest payloads.
  Duration queue_delay() const { return estimator_.queue_delay(); }
  // Whether a core can pass over the operation's vector many times while the link carries it once.
  bool link_is_slow_for(const Operation& operation) const;
  // Whether it is even far slower than one core's TCP.
  bool link_is_very_slow_for(const Operation& operation) const;
  bool tunnelled() const { return estimator_.tunnelled(); }
  Duration round_trip() const { return estimator_.round_trip(); }
  uint64_t window_bytes(Time now) const { return grant_scheduler_.window_bytes(now); }

 private:
  // The payloads for one receiver that requires grants.
  struct Gate {
    Time lease_end{0};
    std::vector<Envelope> held;  // The most urgent first.
    size_t asked = 0;            // And not granted yet. Never 0 while any are held.
  };

  bool link_has_room(Time now, uint64_t backlog_bytes);
  bool needs_grant(Time now, const Envelope& envelope) const;
  void hold(Envelope envelope);
  void ask_for_the_rest(Gate& gate);
  void handle_grant(Time now, JobRank from, const Stamp& grant);

  Pacing pacing_;
  Backlog backlog_;
  Driver driver_;
  Outbox outbox_;
  QueueEstimator estimator_;
  BacklogLimit limit_;
  GrantScheduler grant_scheduler_;
  FlatMap<Gate> gates_;  // By receiver.
};

}  // namespace lc::protocol
