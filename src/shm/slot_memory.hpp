#pragma once

// The slots in which a card puts what a process's engine receives (net/landed.hpp). They lie at the
// end of that process's own shared file, so they outlive its communicators, and the node's ranks
// have opened it already. Those only read them.

#include <memory>

#include "shm/region.hpp"

namespace lc::shm {

class SlotMemory {
 public:
  // As many as a transport can ever have.
  static constexpr uint64_t kMostBytes = 6144 * kMiB;

  // `fd` must outlive this, and the slabs.
  explicit SlotMemory(int fd);

  // The rest of the file ends here.
  uint64_t start() const { return start_; }
  // Not if `ulimit -f` or `ulimit -v` leave little to spare.
  bool has_room() const;

  // For the engine: the next so many bytes. Their pages go back to the system with the mapping.
  std::shared_ptr<const Mapping> add_slab(uint64_t bytes);
  // For any thread. The bytes may change at any moment.
  ByteView at(uint64_t position, uint64_t bytes) {
    read_only_.map_pages(start_ + position, bytes, Nearby::kMorePayloads);
    return read_only_.at(start_ + position, bytes);
  }

 private:
  Region read_only_;
  uint64_t end_;
  uint64_t start_;
  uint64_t used_bytes_ = 0;
};

}  // namespace lc::shm
