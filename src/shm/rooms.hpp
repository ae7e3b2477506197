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

  // A pool has only so many blocks. So each holds `least_rooms` of the size that it is lent for.
  Rooms(CommMemory& memory, uint64_t block_bytes, uint32_t least_rooms = 1)
      : memory_(memory), block_bytes_(block_bytes), least_rooms_(least_rooms) {}

  // The room lasts until the node has committed `until`, and starts on a cache line.
  Address take(uint64_t bytes, Seq until) {
    Rest& rest = rests_[until % rests_.size()];
    bytes = round_up(bytes, kCacheLineBytes);
    if (rest.until != until || rest.bytes < bytes) {
      if (!pool_) pool_ = &memory_.add_pool();
      const uint64_t size = std::max(least_rooms_ * bytes, block_bytes_);
      const Seq over = memory_.ledger().committed();
      rest = {until, pool_->lend(memory_.file(), size, until, over).address, size};
    }
    rest.bytes -= bytes;
    return std::exchange(rest.address, rest.address + bytes);
  }

 private:
  // Of an operation's latest block.
  struct Rest {
    Seq until;
    Address address;
    uint64_t bytes;
  };

  CommMemory& memory_;
  uint64_t block_bytes_;
  uint32_t least_rooms_;
  BlockPool* pool_ = nullptr;
  std::array<Rest, protocol::kWindow> rests_{};
};

}  // namespace lc::shm
