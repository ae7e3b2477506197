#pragma once

// The memory that an engine's peers write their payloads to: see net/fabric/link.hpp. It lies in
// the engine's own heap, which the ranks of every communicator that it serves can read, so a
// payload is summed where it has landed. For one thread at a time. It must outlive its payloads.

#include <deque>

#include "net/transport.hpp"
#include "runtime/arena.hpp"
#include "shm/heap.hpp"

namespace lc::runtime {

class SlotPool final : public net::SlotSource {
 public:
  explicit SlotPool(shm::Heap& heap) : heap_(heap) {}

  // The owner is a SharedBlock.
  net::Body lend_slot() override;

 private:
  // Each has room for its own shared_ptr's block, and is free once that has been given back.
  struct alignas(kCacheLineBytes) Slot {
    std::array<std::byte, 96> room;
    shm::Address address;
    std::byte* data;
    const net::Home* home;
    SlotPool* pool;
  };
  template <typename Item>
  struct InSlot;

  void grow();

  shm::Heap& heap_;
  std::shared_ptr<const void> mapped_ = std::make_shared<char>();
  std::deque<net::Home> homes_;
  std::deque<Slot> slots_;
  std::vector<Slot*> free_;
  bool exhausted_ = false;
};

}  // namespace lc::runtime
