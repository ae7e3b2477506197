#pragma once

#include <bit>
#include <optional>
#include <vector>

#include "base/spare_list.hpp"
#include "net/transport.hpp"
#include "shm/comm_memory.hpp"

namespace lc::runtime {

// The runtime's protocol::Block: bytes in a communicator's shared memory.
struct SharedBlock : protocol::Block {
  shm::Address address{};
  std::byte* data = nullptr;
  // These two are for net::Body.
  const net::Home* home = nullptr;
  mutable std::optional<uint64_t> checksum;
  std::optional<bool> mostly_zeros;  // If its maker has looked.

  static const SharedBlock& of(const protocol::Payload& payload) {
    return static_cast<const SharedBlock&>(*payload);
  }
};

inline net::Body body_of(Ref<const SharedBlock> block) {
  const SharedBlock& kept = *block;
  return {.bytes = {kept.data, kept.bytes},
          .owner = std::move(block),
          .checksum = &kept.checksum,
          .home = kept.home,
          .file_offset = kept.address.area == shm::Address::kBlocks ? kept.address.offset : 0};
}

// Of a body that has arrived in what body_of gave.
inline protocol::Payload payload_of(net::Body&& body) {
  return std::move(body.owner).downcast<const SharedBlock>();
}

// Makes payloads for the engine. Each keeps the memory mapped, since the transport may hold one
// long after its communicator has failed and gone. One thread at a time may make or drop them.
//
// Blocks are powers of two, cut from slabs of one size each. A size that runs out takes an unused
// slab from another before it takes new memory, so the plans that the selector chooses, each with
// pieces of its own size, share their pages.
class Arena : public std::enable_shared_from_this<Arena> {
 public:
  explicit Arena(std::shared_ptr<shm::CommMemory> memory) : memory_(std::move(memory)) {}

  // Memory that somebody else looks after.
  Ref<SharedBlock> view(shm::Address address, uint64_t bytes);
  // Memory that is reused once the payload is dropped. Its `bytes` may be lowered.
  Ref<SharedBlock> allocate(uint64_t bytes);
  // Gives the system the pages of all blocks that have been free since the last call.
  void trim();

 private:
  struct Lease;
  struct Slab {
    uint64_t offset;
    uint64_t block_bytes;
    uint32_t blocks_in_use = 0;
  };
  struct Block {
    uint64_t offset;
    size_t slab;
  };
  // The free blocks of one size. The last one freed is the warmest, and the first to be used again.
  struct FreeList {
    std::vector<Block> blocks;
    size_t count = 0;    // Free or not.
    size_t idle = 0;     // The first so many have not been used since the last trim,
    size_t trimmed = 0;  // and the first so many of those have no pages.
  };

  Ref<Lease> lend(shm::Address address, uint64_t bytes);
  static void take_back(Counted* dropped) noexcept;
  FreeList& free_list(uint64_t block_bytes) { return free_[std::countr_zero(block_bytes)]; }
  void add_slab(uint64_t block_bytes);
  // Takes an unused slab of that length out of its free list.
  std::optional<size_t> take_spare_slab(uint64_t slab_bytes);
  void give_back(Block block);

  std::shared_ptr<shm::CommMemory> memory_;
  net::Home home_{memory_, memory_->place().file->get()};
  SpareList leases_;
  size_t leases_out_ = 0;
  std::shared_ptr<Arena> self_;
  std::vector<Slab> slabs_;
  std::array<FreeList, 64> free_;  // By the logarithm of their size.
};

}  // namespace lc::runtime
