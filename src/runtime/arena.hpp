#pragma once

#include <vector>

#include "node/comm_memory.hpp"

namespace lc::runtime {

// The runtime's protocol::Block: bytes in a communicator's shared memory.
struct SharedBlock : protocol::Block {
  node::Address address{};
  std::byte* data = nullptr;

  static const SharedBlock& of(const protocol::Payload& payload) {
    return static_cast<const SharedBlock&>(*payload);
  }
};

// A block that belongs to no communicator. It has no address, so it can only be sent.
std::shared_ptr<SharedBlock> allocate_private(uint64_t bytes);

// Makes payloads for the engine. Each keeps the memory mapped, since the transport may hold one
// long after its communicator has failed and gone.
class Arena : public std::enable_shared_from_this<Arena> {
 public:
  explicit Arena(std::shared_ptr<node::CommMemory> memory) : memory_(std::move(memory)) {}

  // Memory that somebody else looks after.
  std::shared_ptr<SharedBlock> view(node::Address address, uint64_t bytes);
  // Memory that is reused once the payload is dropped. Its `bytes` may be lowered.
  std::shared_ptr<SharedBlock> allocate(uint64_t bytes);

 private:
  struct Lease;

  std::shared_ptr<node::CommMemory> memory_;
  // Offsets, by the logarithm of their size. The last one freed is the warmest.
  std::array<std::vector<uint64_t>, 64> free_;
  uint64_t end_offset_ = 0;
};

}  // namespace lc::runtime
