#pragma once

// Microbenchmarks between nodes. Each is collective over the group's leaders, runs for about
// `length` whatever the network's speed, and gives all of them the median of what they saw.

#include "calibrate/probe_group.hpp"

namespace lc::calibrate {

// No message is faster, and the simulator needs some latency.
inline constexpr double kLeastLatencyNs = 100;

// In nanoseconds.
struct SmallMessages {
  double cpu;      // At each end.
  double latency;  // One way, without the cores' time.
  double jitter;   // The mean of an exponential delay on top of it.
};

// The first half of the nodes play ping-pong with the second, and nobody sleeps.
SmallMessages time_small_messages(ProbeGroup& group, Duration length);

struct Stream {
  double bytes_per_ns;  // Of payload.
  double byte_cpu_ns;   // At each end.
};

// Every node sends to the next all that it can, so each link is loaded both ways, as by a
// collective.
Stream time_stream(ProbeGroup& group, Duration length);

// A few nodes send to the first all that they can, while it pings one of them. Returns how long its
// slower pings took, in nanoseconds.
double time_congested_round_trip(ProbeGroup& group, Duration length);

}  // namespace lc::calibrate
