#pragma once

#include <optional>
#include <vector>

#include "node/comm_memory.hpp"

namespace lc::runtime {

// The runtime's protocol::Block: bytes in a communicator's shared memory.
struct SharedBlock : protocol::Block {
  node::Address address{};
  std::byte* data = nullptr;
  mutable std::optional<uint64_t> checksum;  // For net::Body.

  static const SharedBlock& of(const protocol::Payload& payload) {
    return static_cast<const SharedBlock&>(*payload);
  }
};

// Makes payloads for the engine. Each keeps the memory mapped, since the transport may hold one
// long after its communicator has failed and gone.
class Arena : public std::enable_shared_from_this<Arena> {
 public:
  explicit Arena(std::shared_ptr<node::CommMemory> memory) : memory_(std::move(memory)) {}

  // Memory that somebody else looks after.
  std::shared_ptr<SharedBlock> view(node::Address address, uint64_t bytes);
  // Memory that is reused once the payload is dropped. Its `bytes` may be lowered.
  std::shared_ptr<SharedBlock> allocate(uint64_t bytes);
  // Gives the system the pages of all blocks that have been free since the last call. Each size has
  // blocks of its own, so otherwise every plan that was ever tried would keep its memory for good.
  void trim();

 private:
  struct Lease;
  // The free blocks of one size. The last one freed is the warmest, and the first to be used again.
  struct FreeList {
    std::vector<uint64_t> offsets;
    size_t count = 0;    // Free or not.
    size_t idle = 0;     // The first so many have not been used since the last trim,
    size_t trimmed = 0;  // and the first so many of those have no pages.
  };

  // Returns the offset of a new block.
  uint64_t carve(uint64_t size);

  std::shared_ptr<node::CommMemory> memory_;
  std::array<FreeList, 64> free_;  // By the logarithm of their size.
  uint64_t page_end_offset_ = 0;   // Of the page that small blocks are being cut from.
  uint64_t page_rest_bytes_ = 0;
};

}  // namespace lc::runtime
