#pragma once

// How long a peer may stay silent before it is suspected, as pure functions of what is known of it.
// Comments give the times for a timeout of 2 s. tests/recovery/time_limits_test.cpp has the table.

#include <optional>

#include "protocol/recovery/timing.hpp"

namespace lc::protocol::recovery {

// The slowest of the round trips to a node's heartbeat partners. See PathDelay.
struct RoundTrips {
  Duration usual{0};
  Duration standing{0};
  Duration quickest{0};
};

// What the network takes of a verdict's time: a few usual round trips. A queue is crossed only
// once, since the node behind it need not answer. But a large job always has overloaded machines.
// Where their round trips are too long for a verdict in time, it allows for queues only as far as
// the alarm needs, to reach every node.
Duration time_for_verdict(const Timing& timing, RoundTrips round_trips, uint32_t nodes);

// The silence that is allowed. It outlasts a stall of 1.3 s unless the verdict needs that time.
// `for_verdict` is missing until a round trip is known, and after a long pause of this process, so
// that the quarantine can be short.
Duration patience(const Timing& timing, std::optional<Duration> for_verdict, size_t communicators);

// A peer whose heartbeats or pulses are expected.
struct SilentPeer {
  Duration patience{0};
  Duration grace{0};      // To start, or for its path to open.
  Duration unheard{0};    // Neither directly nor through a relay.
  Duration own_pause{0};  // Of this process, meanwhile. The other times leave it out.

  // Whether its heartbeats may be waiting in a queue on the way in, and still are.
  enum class Queue : uint8_t { kNone, kMeanwhile, kStill };
  Queue queue = Queue::kNone;
  Duration since_sent{0};  // `unheard`, from when its last heartbeat was sent.
  Duration last_lag{0};    // Of that heartbeat.

  // If it is back from a pause but hears nothing, its heartbeats do not end its silence.
  std::optional<Duration> deaf_since_return;
  Duration round_trip{0};
};
Duration time_left(const Timing& timing, const SilentPeer& peer);

// A peer to which data has stalled, and which is probed for that. Only its silence counts, since
// busy machines hold data up all the time. A cut of TCP alone is the transport's to find.
struct StalledLink {
  Duration limit{0};  // From `link_limit`, unless the peer may be starting.
  Duration unanswered{0};
  bool is_queued = false;  // The answers may be. Partners' silence then sets the limit.
};
// `unseen` is by how much a dead link may be older than it seems.
Duration link_limit(const Timing& timing, Duration unseen, size_t communicators);
Duration time_left(const Timing& timing, const StalledLink& link);

}  // namespace lc::protocol::recovery
