#pragma once

// The memory that a node's players share for the slots of one communicator. It is zero at first.
// Only the sets are open to other nodes.

#include <atomic>

#include "slots/sets.hpp"
#include "slots/streams.hpp"
#include "slots/trailer.hpp"

namespace lc::slots {

// What all messages of one play have in common.
struct Call {
  CommId comm = 0;
  protocol::Operation operation;
  Set set;
};

// A player asks the poster to send an outcome. The poster reads only the first cache line of most:
// it needs the call once for each play.
struct alignas(2 * kCacheLineBytes) Order {
  std::atomic<uint32_t> serial;  // Stored last.
  uint32_t send_count;
  Gist gist;
  uint64_t place;
  std::array<script::Send, 15> sends;
  Call call;
};
static_assert(offsetof(Order, sends) + sizeof(script::Send) == kCacheLineBytes);

// From one process to the poster.
class OrderRing {
 public:
  static constexpr uint32_t kOrders = 256;

  // Returns the sends for which there was no room.
  std::span<const script::Send> push(const script::Head& head, Set set, uint64_t place,
                                     std::span<const script::Send> sends);
  const Order* front() const {
    const uint32_t taken = taken_.load(std::memory_order_relaxed);
    const Order& order = orders_[taken % kOrders];
    return order.serial.load() == taken + 1 ? &order : nullptr;
  }
  void pop() { taken_.store(taken_.load() + 1, std::memory_order_release); }

 private:
  alignas(2 * kCacheLineBytes) uint32_t given_;  // These two are the giver's own.
  uint32_t known_taken_;
  alignas(2 * kCacheLineBytes) std::atomic<uint32_t> taken_;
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

  alignas(kCacheLineBytes) std::atomic<uint64_t> word_;
};

class Area {
 public:
  // `set_bytes` are those of a long set.
  static uint64_t bytes_for(uint32_t local_ranks, uint64_t set_bytes);
  // The memory is aligned as an Order. If a card is to see only the sets, it must start on a page,
  // and a set must be whole pages.
  Area(std::span<std::byte> memory, uint32_t local_ranks, uint64_t set_bytes);

  std::span<std::byte> sets() const { return sets_; }
  uint64_t bytes_of(Set set) const { return set.is_long() ? set_bytes_ : kShortSetBytes; }
  // Within `sets`.
  uint64_t start_of(Set set) const {
    const uint32_t long_sets = std::min(set.number, kLongSets);
    return long_sets * set_bytes_ + (set.number - long_sets) * kShortSetBytes;
  }
  // By stream.
  std::span<Cursor> cursors(Set set) const {
    return {cursors_ + set.number * kMostStreams, kMostStreams};
  }
  // By local index.
  std::span<OrderRing> rings() const { return rings_; }

 private:
  uint64_t set_bytes_;
  std::span<std::byte> sets_;
  Cursor* cursors_;
  std::span<OrderRing> rings_;
};

}  // namespace lc::slots
