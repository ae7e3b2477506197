#pragma once

// Working memory for one sum. It is not on the stack, which may be a fibre's, and usually not from
// the heap, so that a steady step allocates nothing. Nor is it thread-local: the C library would
// take that out of every thread's stack.

#include <atomic>
#include <memory_resource>

#include "base/types.hpp"

namespace lc::sum {

class Scratch {
 public:
  Scratch() = default;
  Scratch(const Scratch&) = delete;
  ~Scratch() {
    if (room_) room_->taken.store(false, std::memory_order_release);
  }

  std::pmr::memory_resource* memory() { return &memory_; }

 private:
  static constexpr size_t kRooms = 8;

  // Enough for 64 operands of ordinary data. Beyond that the heap is used.
  struct alignas(kCacheLineBytes) Room {
    std::byte bytes[32 * kKiB];
    std::atomic<bool> taken;
  };

  // A thread keeps to the room that is in its cache, while it can. Null if all are taken.
  static Room* take_room() {
    static Room rooms[kRooms];
    thread_local size_t usual = 0;
    for (size_t tried = 0; tried < kRooms; ++tried, usual = (usual + 1) % kRooms) {
      if (!rooms[usual].taken.exchange(true, std::memory_order_acquire)) return &rooms[usual];
    }
    return nullptr;
  }

  Room* room_ = take_room();
  std::pmr::monotonic_buffer_resource memory_{room_ ? room_->bytes : nullptr,
                                              room_ ? sizeof room_->bytes : 0,
                                              std::pmr::new_delete_resource()};
};

}  // namespace lc::sum
