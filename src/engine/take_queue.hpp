#pragma once

// The *takes* that one engine has for its node's waiting ranks: each copies a body out of its slot,
// and hashes the copy (net/landed.hpp). They are numbered, and claimed in that order.
//
// A take is one cache line, which says both that it is posted and that it is finished. So the
// engine posts with plain stores, and a rank fetches only that line and the count of claims.
// A take is never taken back: whoever has claimed it may be paused, and write its place later.

#include <array>
#include <atomic>
#include <optional>

#include "base/cache.hpp"
#include "base/checksum.hpp"

namespace lc::engine {

// Only the node knows what `from` and `to` mean.
struct Take {
  uint64_t from;
  uint64_t to;
  uint64_t bytes;
  Seq seq;
};

// May live in shared memory, and is zero at first.
class TakeQueue {
 public:
  static constexpr uint32_t kPlaces = 64;

  // For the engine, which must have seen the digest of the take that had this place before.
  void post(uint64_t number, const Take& take) {
    Place& place = places_[number % kPlaces];
    place.take = take;
    place.posted.store(number + 1, std::memory_order_release);
  }
  void prefetch(uint32_t index) const { prefetch_lines<1>(&places_[index]); }
  // Of the latest take in that place, once it is finished.
  std::optional<Checksum> digest_in(uint32_t index) const {
    const Place& place = places_[index];
    if (place.finished.load() != place.posted.load(std::memory_order_relaxed)) return std::nullopt;
    return place.digest;
  }

  // For any thread.
  bool has_unclaimed() const { return is_posted(claimed_.load()); }
  std::optional<uint64_t> claim() {
    for (uint64_t next = claimed_.load(); is_posted(next);) {
      if (claimed_.compare_exchange_weak(next, next + 1)) return next;
    }
    return std::nullopt;
  }
  // These two are for the thread that has claimed `number`.
  const Take& at(uint64_t number) const { return places_[number % kPlaces].take; }
  void finish(uint64_t number, Checksum digest) {
    Place& place = places_[number % kPlaces];
    place.digest = digest;
    place.finished.store(number + 1);
  }

 private:
  struct alignas(kCacheLineBytes) Place {
    std::atomic<uint64_t> posted;  // Both are one more than a take's number.
    std::atomic<uint64_t> finished;
    Take take;
    Checksum digest;
  };

  bool is_posted(uint64_t number) const { return places_[number % kPlaces].posted.load() > number; }

  alignas(kCacheLineBytes) std::atomic<uint64_t> claimed_;
  std::array<Place, kPlaces> places_;
};

// What other nodes wait for is taken before what stays on this one.
enum class TakeOrder : uint8_t { kOnward, kStaying };
inline constexpr std::array kTakeOrders{TakeOrder::kOnward, TakeOrder::kStaying};

// One engine's.
class TakeBoard {
 public:
  TakeQueue& operator[](TakeOrder order) { return queues_[static_cast<size_t>(order)]; }
  bool has_unclaimed() const { return queues_[0].has_unclaimed() || queues_[1].has_unclaimed(); }

 private:
  std::array<TakeQueue, kTakeOrders.size()> queues_;
};

}  // namespace lc::engine
