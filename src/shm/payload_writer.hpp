#pragma once

// Puts payloads into the node's memory, for other cores or the network card to read.
//
// Those readers still hold the lines from the last time. Where they share no cache with the writer,
// plain stores win them back two to eight times as slowly as stores past the cache overwrite them
// (journal/streaming-stores.md). So a long payload is made in memory of the writer's own, and is
// sealed as it is streamed to its place.

#include <memory>

#include "base/cache.hpp"
#include "shm/comm_memory.hpp"

namespace lc::shm {

// As in engine/cache_paths.hpp, on this machine.
CachePath path_to_other_cores(uint64_t bytes, uint32_t local_ranks);

// For one thread at a time.
class PayloadWriter {
 public:
  explicit PayloadWriter(const CommMemory& memory) : memory_(memory) {}

  // Where to make a payload of about `usual_bytes` that is meant for `place`. It may be there.
  std::span<std::byte> room_for(std::span<std::byte> place, uint64_t usual_bytes);
  // For one whose place depends on its length.
  std::span<std::byte> scratch(uint64_t most_bytes);
  // Either of these follows, with the first bytes of that room.
  void put(ByteView made, std::byte* place) const;
  Seal put_sealed(ByteView made, std::byte* place) const;

 private:
  const CommMemory& memory_;
  std::unique_ptr<std::byte[]> scratch_;  // Only the first of its pages are usually touched.
  size_t scratch_bytes_ = 0;
};

}  // namespace lc::shm
