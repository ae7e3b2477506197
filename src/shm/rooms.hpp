#pragma once

#include <bit>

#include "shm/comm_memory.hpp"

namespace lc::shm {

// An outcome's place (script/board.hpp) is its Address.
inline uint64_t place_of(Address address) { return std::bit_cast<uint64_t>(address); }
inline Address address_of(uint64_t place) { return std::bit_cast<Address>(place); }

// One process's supply of the node's memory, for the outcomes that it makes or receives. Each has
// just the room that it needs, cut from a block that is lent to its operation.
class Rooms {
 public:
  static constexpr uint64_t kPieceBlockBytes = scaled(kMiB);

  // A pool has only so many blocks. So where an operation may take any number of rooms, each of its
  // blocks is twice as long as the one before.
  enum class Blocks : uint8_t { kAlike, kDoubling };

  Rooms(CommMemory& memory, uint64_t block_bytes, Blocks blocks = Blocks::kAlike)
      : memory_(memory), block_bytes_(block_bytes), blocks_(blocks) {}

  // The room lasts until the node has committed `until`, and starts on a cache line.
  Address take(uint64_t bytes, Seq until) {
    return take(bytes, until, [&] { return memory_.ledger().committed(); });
  }
  // The same, until `over()` has reached that.
  template <typename Over>
  Address take(uint64_t bytes, Seq until, Over over) {
    Rest& rest = rests_[until % rests_.size()];
    bytes = round_up(bytes, kCacheLineBytes);
    if (rest.until != until || rest.bytes < bytes) {
      if (!pool_) pool_ = &memory_.add_pool();
      const bool doubles = blocks_ == Blocks::kDoubling && rest.until == until;
      const uint64_t size = std::max(bytes, doubles ? 2 * rest.block_bytes : block_bytes_);
      rest = {until, pool_->lend(memory_.file(), size, until, over()).address, size, size};
    }
    rest.bytes -= bytes;
    return std::exchange(rest.address, rest.address + bytes);
  }

  // Undoes the latest `take`.
  void give_back(uint64_t bytes, Seq until) {
    Rest& rest = rests_[until % rests_.size()];
    bytes = round_up(bytes, kCacheLineBytes);
    rest.address.offset -= bytes;
    rest.bytes += bytes;
  }

 private:
  // Of an operation's latest block.
  struct Rest {
    Seq until;
    Address address;
    uint64_t bytes;
    uint64_t block_bytes;
  };

  CommMemory& memory_;
  uint64_t block_bytes_;
  Blocks blocks_;
  BlockPool* pool_ = nullptr;
  std::array<Rest, protocol::kWindow> rests_{};
};

}  // namespace lc::shm
