#pragma once

#include <map>
#include <optional>

#include "node/neighbour.hpp"

namespace lc::node {

// This process's library buffers. Thread-safe.
class Heap {
 public:
  explicit Heap(Neighbour& self);

  void* allocate(uint64_t bytes);
  // Returns false if `buffer` did not come from allocate.
  bool free(void* buffer);
  // Where `bytes` is in the heap's region, if it lies within one library buffer.
  std::optional<uint64_t> offset_of(ByteView bytes) const;

 private:
  struct Extent {
    uint64_t offset;
    uint64_t bytes;
  };

  Region& region_;
  mutable std::mutex mutex_;
  std::map<const std::byte*, Extent> buffers_;
  std::map<uint64_t, uint64_t> gaps_;  // Bytes by offset.
};

}  // namespace lc::node
