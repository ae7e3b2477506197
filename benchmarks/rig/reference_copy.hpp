#pragma once

// The memcpy against which a table of costs states all work on bytes. It is out of cache, and a
// thread times it right after its own work. So it meets the same neighbours and the same load on
// the memory, and their ratio can be carried to another machine.

#include <x86intrin.h>

#include <cstring>

#include "base/types.hpp"

namespace lc::rig {

inline uint64_t fenced_ticks() {
  _mm_mfence();
  _mm_lfence();
  return __rdtsc();
}

class ReferenceCopy {
 public:
  static constexpr size_t kBytes = 32 * kKiB;
  // More often would disturb the caches. Odd, so that it falls in step with no schedule.
  static constexpr uint32_t kPassesPerCopy = 7;

  ReferenceCopy() {
    for (size_t at = 0; at < room_.size(); at += kCacheLineBytes) _mm_clflush(&room_[at]);
  }

  uint64_t time_ticks() {
    std::byte* from = &room_[2 * kBytes * copies_++ % room_.size()];
    const uint64_t start = fenced_ticks();
    std::memcpy(from + kBytes, from, kBytes);
    return fenced_ticks() - start;
  }

 private:
  Bytes room_ = Bytes(32 * kMiB, std::byte{1});
  size_t copies_ = 0;
};

}  // namespace lc::rig
