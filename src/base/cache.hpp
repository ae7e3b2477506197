#pragma once

// Ways to steer the processor's caches. None changes what a program computes.

#include <algorithm>
#include <cstring>

#include "base/types.hpp"

#ifdef __x86_64__
#include <emmintrin.h>
#endif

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

// For copies of many lines. Even through the cache it is not memcpy, whose string instruction can
// take twice as long on AMD's processors, depending on where in their pages the two buffers start.
inline void copy_lines(std::byte* to, ByteView from, [[maybe_unused]] CachePath cache_path) {
  size_t done = 0;
#ifdef __x86_64__
  done = std::min(from.size(), -reinterpret_cast<uintptr_t>(to) % kCacheLineBytes);
  std::memcpy(to, from.data(), done);
  for (; done + kCacheLineBytes <= from.size(); done += kCacheLineBytes) {
    const auto* source = reinterpret_cast<const __m128i*>(from.data() + done);
    auto* line = reinterpret_cast<__m128i*>(to + done);
#pragma GCC unroll 4
    for (size_t i = 0; i < kCacheLineBytes / sizeof(__m128i); ++i) {
      const __m128i part = _mm_loadu_si128(source + i);
      cache_path == CachePath::kToMemory ? _mm_stream_si128(line + i, part)
                                         : _mm_store_si128(line + i, part);
    }
  }
  if (cache_path == CachePath::kToMemory) _mm_sfence();
#endif
  std::memcpy(to + done, from.data() + done, from.size() - done);
}

}  // namespace lc
