#pragma once

// Which of a rank's writes go past the cache. The runtime obeys these rules, and the simulator
// charges by them. journal/streaming-stores.md has the measurements.

#include "base/cache.hpp"
#include "base/small_limits.hpp"

namespace lc::engine {

inline constexpr uint32_t kCoresOfOneCache = 8;

// For a piece or block that one rank writes, and others read. Among many ranks most are distant. On
// a large machine even two may be, and long pieces lose little if they are not. A short payload is
// wanted too soon to go by way of memory.
constexpr CachePath path_to_other_cores(uint64_t bytes, uint32_t local_ranks,
                                        uint32_t machine_cores) {
  const bool large_machine = machine_cores > 2 * kCoresOfOneCache;
  const bool streams = local_ranks >= kCoresOfOneCache
                           ? bytes >= scaled(4 * kKiB)
                           : local_ranks > 1 && large_machine && bytes >= scaled(24 * kKiB);
  return streams ? CachePath::kToMemory : CachePath::kThroughCache;
}

// For a rank's whole output. Plain stores first read the lines that they overwrite, which makes a
// long copy half as slow again. They pay if the output is still in a cache, having been the input,
// or will stay there for the user to find.
constexpr CachePath path_to_user(uint64_t bytes, uint32_t local_ranks, bool in_place) {
  const bool vast = bytes * local_ranks >= 64 * kMiB;
  const bool is_long = bytes >= 2 * kMiB && bytes * local_ranks >= 32 * kMiB;
  return vast || (is_long && !in_place) ? CachePath::kToMemory : CachePath::kThroughCache;
}

}  // namespace lc::engine
