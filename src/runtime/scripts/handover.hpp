#pragma once

// How a rank has its node's first rank send a piece or a crate for it, so that one pacer sees all
// of a slow link's traffic (frame_carrier.hpp). Each rank has a ring in the node's memory, which
// only its own process fills, and only the first rank's empties. So a paused rank holds up no
// other.

#include "shm/comm_memory.hpp"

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
  Handover(shm::CommMemory& memory, uint32_t local_index)
      : memory_(&memory), local_index_(local_index) {}

  // Returns false if the ring is full.
  [[nodiscard]] bool post(const Letter& letter) const {
    std::atomic<shm::Address>& address = memory_->rank_state(local_index_).handover;
    if (address.load() == shm::Address{}) address = memory_->file().take(sizeof(Ring));
    Ring& ring = ring_at(address);
    const uint64_t posted = ring.posted;
    if (posted - ring.taken == ring.letters.size()) return false;
    ring.letters[posted % ring.letters.size()] = letter;
    ring.posted = posted + 1;
    memory_->header().link.has_letters = true;
    memory_->wake_engine(0);
    return true;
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
        take(ring.letters[next % ring.letters.size()]);
    }
  }

 private:
  struct Ring {
    alignas(kCacheLineBytes) std::atomic<uint64_t> posted;
    alignas(kCacheLineBytes) std::atomic<uint64_t> taken;
    // A result for the widest usual row, and as many contributions.
    alignas(kCacheLineBytes) std::array<Letter, kSmallLimits ? 2 : 64> letters;
  };

  Ring& ring_at(shm::Address address) const {
    return *reinterpret_cast<Ring*>(memory_->at(address, sizeof(Ring)).data());
  }

  shm::CommMemory* memory_;
  uint32_t local_index_;
};

}  // namespace lc::runtime
