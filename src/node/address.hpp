#pragma once

#include <cstdint>

namespace lc::node {

// A place in a communicator's shared memory, which means the same in every local process.
struct Address {
  enum Area : uint8_t {
    kControl,
    kResults,
    kPartials,  // The node's own sums.
    kArena,     // What the engine has received, and sums of that.
    // Each local rank has its own of these.
    kStaging,  // Copies of private inputs.
    kHalo,
    kHeap,  // Library buffers.
  };

  Area area : 4;
  uint64_t owner : 12;  // The local rank.
  uint64_t offset : 48;

  bool operator==(const Address&) const = default;
  Address operator+(uint64_t bytes) const { return {area, owner, offset + bytes}; }
};

}  // namespace lc::node
