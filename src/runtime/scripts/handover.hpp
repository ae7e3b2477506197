#pragma once

// How a rank has its node's first rank send a piece or a parcel for it, so that one pacer sees all
// of a slow link's traffic, and the node needs few connections (frame_carrier.hpp). Each rank has a
// ring in the node's memory, which only its own process fills, and only the first rank's empties.
// So a paused rank holds up no other.

#include "runtime/group.hpp"

namespace lc::runtime {

// A message for one node, as any local process can send it.
struct Letter {
  script::Head head;
  shm::Address body;
  script::Send send;
};

// One rank's end. One thread of its process at a time may use it.
class Handover {
 public:
  // It has room for a result for the widest usual row and as many contributions, or for a crate
  // for every node.
  explicit Handover(const Group& group)
      : memory_(group.memory.get()),
        local_index_(group.local_index()),
        capacity_(kSmallLimits ? 2 : std::max(64U, group.layout().node_count())) {}

  // Returns false if the ring is full.
  [[nodiscard]] bool post(const Letter& letter) const {
    std::atomic<shm::Address>& address = memory_->rank_state(local_index_).handover;
    if (address.load() == shm::Address{}) address = memory_->file().take(ring_bytes());
    Ring& ring = ring_at(address);
    const uint64_t posted = ring.posted;
    if (posted - ring.taken == capacity_) return false;
    letter_of(ring, posted) = letter;
    ring.posted = posted + 1;
    return true;
  }
  // Until somebody does, the first rank looks for no letters.
  void ring_bell() const {
    memory_->header().link.has_letters = true;
    memory_->wake_engine(0);
  }

  // For the first rank: gives `take` all ranks' letters.
  template <typename Take>
  void collect(Take take) const {
    std::atomic<bool>& has_letters = memory_->header().link.has_letters;
    if (!has_letters.load() || !has_letters.exchange(false)) return;
    for (uint32_t index = 1; index < memory_->local_ranks(); ++index) {
      const shm::Address address = memory_->rank_state(index).handover;
      if (address == shm::Address{}) continue;
      Ring& ring = ring_at(address);
      for (uint64_t next = ring.taken; next < ring.posted; ring.taken = ++next)
        take(letter_of(ring, next));
    }
  }

 private:
  // Its letters follow it.
  struct Ring {
    alignas(kCacheLineBytes) std::atomic<uint64_t> posted;
    alignas(kCacheLineBytes) std::atomic<uint64_t> taken;
  };

  uint64_t ring_bytes() const { return sizeof(Ring) + capacity_ * sizeof(Letter); }
  Ring& ring_at(shm::Address address) const {
    return *reinterpret_cast<Ring*>(memory_->at(address, ring_bytes()).data());
  }
  Letter& letter_of(Ring& ring, uint64_t number) const {
    return reinterpret_cast<Letter*>(&ring + 1)[number % capacity_];
  }

  shm::CommMemory* memory_;
  uint32_t local_index_;
  uint32_t capacity_;
};

}  // namespace lc::runtime
