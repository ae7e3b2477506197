#pragma once

#include <array>
#include <atomic>

#include "net/deferred_io.hpp"

namespace lc::net {

// Deferred reads and writes that wait for a core, in order. One thread at a time posts them, and
// any may run them without a lock. It must outlive their transport.
class IoBoard {
 public:
  static constexpr uint32_t kPlaces = 16;

  // For whoever posts, which it may while this is below kPlaces.
  uint32_t waiting() const { return posted_.load(std::memory_order_relaxed) - claimed_.load(); }
  void post(DeferredIo& io) {
    io.board_ = this;
    const uint64_t number = posted_.load(std::memory_order_relaxed);
    places_[number % kPlaces].store(&io, std::memory_order_relaxed);
    posted_.store(number + 1, std::memory_order_release);
  }

  // Returns false if none was waiting.
  bool run_next() noexcept {
    for (uint64_t number = claimed_.load(); number < posted_.load(std::memory_order_acquire);) {
      DeferredIo* io = places_[number % kPlaces].load(std::memory_order_relaxed);
      if (claimed_.compare_exchange_weak(number, number + 1)) return io->run(), true;
    }
    return false;
  }

 private:
  alignas(kCacheLineBytes) std::atomic<uint64_t> posted_ = 0;
  std::atomic<uint64_t> claimed_ = 0;
  std::array<std::atomic<DeferredIo*>, kPlaces> places_{};
};

}  // namespace lc::net
