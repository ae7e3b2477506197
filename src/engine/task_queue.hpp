#pragma once

// Which of the engine's tasks wait for a thread, and which are done. A task is known by its
// *place*, and only the engine knows which places are vacant. Tasks are claimed in the order in
// which they were posted.
//
// The engine's core is what limits a node, and taking a cache line from another core costs it as
// much as a message. So each line here has the engine as its only writer, or never has: the engine
// posts with plain stores, and collects with one load.

#include <array>
#include <atomic>
#include <optional>
#include <utility>

#include "base/types.hpp"

namespace lc::engine {

// May live in shared memory, and is zero at first.
class TaskQueue {
 public:
  static constexpr uint32_t kPlaces = kCacheLineBytes - sizeof(uint64_t);
  static constexpr uint64_t bit(uint32_t place) { return uint64_t{1} << place; }

  // For the engine.
  void post(uint32_t place) {
    const uint64_t posted = posted_.load(std::memory_order_relaxed);
    places_[posted % kPlaces].store(place, std::memory_order_relaxed);
    posted_.store(posted + 1, std::memory_order_release);
  }
  uint32_t waiting() const { return posted_.load() - claimed_.load(); }
  // A bit for each place whose task has finished since the last call.
  uint64_t collect() {
    const uint64_t flipped = flipped_.load();
    return flipped ^ std::exchange(collected_, flipped);
  }

  // For any thread. An entry is overwritten only after it has been claimed, so one that a paused
  // thread reads too late makes that thread's exchange fail.
  std::optional<uint32_t> claim() {
    for (uint64_t next = claimed_.load(); next < posted_.load();) {
      const uint32_t place = places_[next % kPlaces].load(std::memory_order_relaxed);
      if (claimed_.compare_exchange_weak(next, next + 1)) return place;
    }
    return std::nullopt;
  }
  void finish(uint32_t place) { flipped_.fetch_xor(bit(place)); }

 private:
  alignas(kCacheLineBytes) std::atomic<uint64_t> posted_;
  std::array<std::atomic<uint8_t>, kPlaces> places_;
  alignas(kCacheLineBytes) std::atomic<uint64_t> claimed_;
  alignas(kCacheLineBytes) std::atomic<uint64_t> flipped_;  // A place's bit, by each of its tasks.
  alignas(kCacheLineBytes) uint64_t collected_;
};

}  // namespace lc::engine
