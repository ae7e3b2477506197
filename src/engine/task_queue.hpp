#pragma once

#include <atomic>
#include <bit>
#include <optional>

#include "base/types.hpp"

namespace lc::engine {

// Which of the engine's tasks wait for a thread, and which are done. A task is known by its
// *place*, and only the engine knows which places are vacant. May live in shared memory, and is
// zero at first.
class TaskQueue {
 public:
  static constexpr uint32_t kPlaces = 64;

  void post(uint32_t place) { waiting_.fetch_or(bit(place)); }
  uint32_t waiting() const { return std::popcount(waiting_.load()); }

  std::optional<uint32_t> claim() {
    for (uint64_t waiting = waiting_.load(); waiting != 0;) {
      const uint32_t place = std::countr_zero(waiting);
      if (waiting_.compare_exchange_weak(waiting, waiting & ~bit(place))) return place;
    }
    return std::nullopt;
  }
  void finish(uint32_t place) { finished_.fetch_or(bit(place)); }
  // A bit for each place whose task has finished since the last call.
  uint64_t collect() { return finished_.load() == 0 ? 0 : finished_.exchange(0); }

  static constexpr uint64_t bit(uint32_t place) { return uint64_t{1} << place; }

 private:
  alignas(kCacheLineBytes) std::atomic<uint64_t> waiting_;
  alignas(kCacheLineBytes) std::atomic<uint64_t> finished_;
};

}  // namespace lc::engine
