#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

namespace lc {

using Rank = uint32_t;     // Within one communicator.
using JobRank = uint32_t;  // Within the job: names a process.
using NodeId = uint32_t;   // Within one communicator.
using CommId = uint64_t;   // The same on every rank, and never used twice in a job.

// Numbers a communicator's operations from 1. A long call is streamed as several operations.
using Seq = uint64_t;

using Duration = std::chrono::nanoseconds;
// Since an arbitrary origin, on the clock of whoever drives the protocol.
using Time = std::chrono::nanoseconds;
inline constexpr Time kNever = Time::max();

using Bytes = std::vector<std::byte>;
using ByteView = std::span<const std::byte>;

// Returns the end of the copy. GCC 12 turns std::ranges::copy from const bytes into a loop that
// moves one at a time.
inline std::byte* copy_bytes(ByteView from, std::byte* to) {
  if (!from.empty()) std::memcpy(to, from.data(), from.size());
  return to + from.size();
}

inline void assign_bytes(Bytes& to, ByteView from) {
  to.resize(from.size());
  copy_bytes(from, to.data());
}

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr size_t kCacheLineBytes = 64;

constexpr uint64_t ceil_div(uint64_t a, uint64_t b) { return (a + b - 1) / b; }
constexpr uint64_t round_up(uint64_t a, uint64_t unit) { return ceil_div(a, unit) * unit; }

}  // namespace lc
