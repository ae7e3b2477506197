#pragma once

#include <cstdint>

namespace lc::shm {

// A place in a node's memory, which means the same in every local process.
struct Address {
  enum Area : uint8_t {
    kControl,  // The structures of comm_memory.hpp.
    kBlocks,   // Staged inputs, sums, results and what has been received: an offset in the file.
    kHeap,     // One rank's library buffers.
  };

  Area area : 4;
  uint64_t owner : 12;  // The local rank, for the heap.
  uint64_t offset : 48;

  bool operator==(const Address&) const = default;
  Address operator+(uint64_t bytes) const { return {area, owner, offset + bytes}; }
};

}  // namespace lc::shm
