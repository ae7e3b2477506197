#pragma once

// The memory that a node's players share for the slots of one communicator. It is zero at first.
// Only the *sets* of slots are open to other nodes, and operations take those in turn.

#include <atomic>

#include "script/play.hpp"
#include "slots/streams.hpp"

namespace lc::slots {

// A commit shows that every node has read its slots. So a sender may write those of an operation
// once it has committed the one that is this much earlier, whatever their plans.
inline constexpr uint32_t kSets = 2;

// A player asks the poster to send an outcome.
struct alignas(kCacheLineBytes) Order {
  script::Head head;
  uint64_t place;
  uint32_t send_count;
  std::array<script::Send, 16> sends;
};

// From one process to the poster.
class OrderRing {
 public:
  static constexpr uint32_t kOrders = 256;

  // Returns the sends for which there was no room.
  std::span<const script::Send> push(const script::Head& head, uint64_t place,
                                     std::span<const script::Send> sends);
  const Order* front() const {
    const uint64_t taken = taken_.load();
    return taken == given_.load() ? nullptr : &orders_[taken % kOrders];
  }
  void pop() { taken_.store(taken_.load() + 1, std::memory_order_release); }

 private:
  alignas(kCacheLineBytes) std::atomic<uint64_t> given_;
  alignas(kCacheLineBytes) std::atomic<uint64_t> taken_;
  std::array<Order, kOrders> orders_;
};

// How many slots of a stream have been claimed. As on a board, the count is stamped with its
// operation, so nobody has to reset it.
class Cursor {
 public:
  // More than any stream has, if a later operation has taken the cursor.
  uint32_t next(Seq seq) const {
    const uint64_t seen = word_.load();
    return seen < seq * kCounts ? 0 : std::min(seen - seq * kCounts, kCounts);
  }
  [[nodiscard]] bool claim(Seq seq, uint32_t slot) {
    uint64_t seen = word_.load();
    const uint64_t expected = seq * kCounts + slot;
    return (slot == 0 ? seen <= expected : seen == expected) &&
           word_.compare_exchange_strong(seen, expected + 1);
  }

 private:
  static constexpr uint64_t kCounts = 4 * protocol::kMaxPieces;

  std::atomic<uint64_t> word_;
};

class Area {
 public:
  static uint64_t bytes_for(uint32_t local_ranks, uint64_t set_bytes);
  // The memory starts on a cache line. If a card is to see only the sets, it must start on a page,
  // and a set must be whole pages.
  Area(std::span<std::byte> memory, uint32_t local_ranks, uint64_t set_bytes);

  uint64_t set_bytes() const { return sets_.size() / kSets; }
  std::span<std::byte> sets() const { return sets_; }
  // Within `sets`.
  uint64_t start_of_set(Seq seq) const { return seq % kSets * set_bytes(); }
  // By stream.
  std::span<Cursor> cursors(Seq seq) const {
    return {cursors_ + seq % kSets * kMostStreams, kMostStreams};
  }
  // By local index.
  std::span<OrderRing> rings() const { return rings_; }

 private:
  std::span<std::byte> sets_;
  Cursor* cursors_;
  std::span<OrderRing> rings_;
};

}  // namespace lc::slots
