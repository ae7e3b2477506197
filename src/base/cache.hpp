#pragma once

// Ways to steer the processor's caches. None changes what a program computes.

#include <algorithm>
#include <cstring>

#include "base/types.hpp"

#ifdef __x86_64__
#include <emmintrin.h>
#endif

#include "base/x.hpp"
namespace lc {

// For the body of a loop that spins.
inline void relax() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

// For these two, `first` is the start of a line.
inline void prefetch(const void* first, size_t bytes) {
  for (size_t at = 0; at < bytes; at += kCacheLineBytes)
    __builtin_prefetch(static_cast<const char*>(first) + at);
}

// For a line of a long stream. The second-level cache can wait for more lines at once than the
// first. Unless it is inlined early, GCC finds that it has no effect, and drops the calls.
[[gnu::always_inline]] inline void prefetch_far(const void* line) {
  __builtin_prefetch(line, 0, 2);
}

// Starts to take the lines from the cores that share them.
inline void prefetch_for_writing(const void* first, size_t bytes) {
  for (size_t at = 0; at < bytes; at += kCacheLineBytes) {
    const char* line = static_cast<const char*>(first) + at;
#ifdef __x86_64__
    // The builtin would only read, unless the whole build required this instruction.
    asm("prefetchw %0" : : "m"(*line));
#else
    __builtin_prefetch(line, 1);
#endif
  }
}

enum class CachePath : uint8_t {
  kThroughCache,
  kToMemory,  // Neither reads the destination first nor evicts anything.
};

// ThreadSanitizer would not see a store to memory.
constexpr bool bypasses_cache([[maybe_unused]] CachePath cache_path) {
#ifdef __SANITIZE_THREAD__
  return false;
#else
  return cache_path == CachePath::kToMemory;
#endif
}

// Stores to memory are not ordered with later ones until this.
inline void finish_stores([[maybe_unused]] CachePath cache_path) {
#ifdef __x86_64__
  if (cache_path == CachePath::kToMemory) _mm_sfence();
#endif
}

#ifdef __x86_64__
// All of it is read before any is written: see copy_lines.
inline void copy_line(std::byte* to, const std::byte* from, CachePath cache_path) {
  constexpr size_t kParts = kCacheLineBytes / sizeof(__m128i);
  __m128i parts[kParts];
#pragma GCC unroll 4
  for (size_t i = 0; i < kParts; ++i)
    parts[i] = _mm_loadu_si128(reinterpret_cast<const __m128i*>(from) + i);
#pragma GCC unroll 4
  for (size_t i = 0; i < kParts; ++i) {
    auto* part = reinterpret_cast<__m128i*>(to) + i;
    bypasses_cache(cache_path) ? _mm_stream_si128(part, parts[i]) : _mm_store_si128(part, parts[i]);
  }
}
#endif

// For copies of many lines. Even through the cache it is not memcpy, whose string instruction can
// take twice as long on AMD's processors, depending on where in their pages the two buffers start.
//
// On Intel's, a load waits for an earlier store to the same place in any page. After a store to
// memory that has made a copy 28 times slower, when the destination began 16 bytes further into its
// page, as one from malloc does. Such a copy therefore goes backwards.
inline void copy_lines(std::byte* to, ByteView from, [[maybe_unused]] CachePath cache_path) {
  size_t done = 0;
#ifdef __x86_64__
  constexpr uintptr_t kAliasedBytes = 4096;
  const auto address = [](const std::byte* byte) { return reinterpret_cast<uintptr_t>(byte); };
  const size_t head = std::min(from.size(), -address(to) % kCacheLineBytes);
  std::memcpy(to, from.data(), head);
  done = from.size() - (from.size() - head) % kCacheLineBytes;
  const uintptr_t lead = (address(to) - address(from.data())) % kAliasedBytes;
  if (!X(PF) && !X(FWD) && cache_path == CachePath::kToMemory && lead > 0 && lead < 2 * kCacheLineBytes) {
    for (size_t end = done; end > head; end -= kCacheLineBytes)
      copy_line(to + end - kCacheLineBytes, from.data() + end - kCacheLineBytes, cache_path);
  } else {
    const size_t ahead = X(PF);
    for (size_t at = head; at < done; at += kCacheLineBytes) {
      if (ahead && at + ahead < done) prefetch_far(from.data() + at + ahead);
      copy_line(to + at, from.data() + at, cache_path);
    }
  }
#endif
  finish_stores(cache_path);
  std::memcpy(to + done, from.data() + done, from.size() - done);
}

}  // namespace lc
