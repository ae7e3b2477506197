#pragma once

// Microbenchmarks within a node. Each runs for about `length`, in threads bound to the given cores.

#include <span>

#include "base/types.hpp"

namespace lc::calibrate {

// What memcpy moves in a nanosecond out of cache, on all these cores together.
double time_copying(std::span<const int> cpus, Duration length);

// The same for a copy that writes past the caches. The memory then moves each byte just twice,
// where memcpy may also have it read what is overwritten.
double time_streaming(std::span<const int> cpus, Duration length);

// What the transport's checksum covers in a nanosecond, of a piece that is in cache.
double time_checksum(Duration length);

// Nanoseconds until a spinning thread sees another's store, between the first core and the last.
double time_handoff(std::span<const int> cpus, Duration length);

// In nanoseconds.
struct Waking {
  double delay;
  double cpu;  // Of both threads.
};

// The same, if the thread has gone to sleep as a waiting rank does.
Waking time_waking(std::span<const int> cpus, Duration length);

}  // namespace lc::calibrate
