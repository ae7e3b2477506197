#include "shm/slot_memory.hpp"

#include "base/error.hpp"
#include "base/limits.hpp"

namespace lc::shm {

namespace {

constexpr uint64_t kLeastFileBytes = 65536 * kMiB;
// Each rank maps about 150 MiB more, which is then a small part.
constexpr uint64_t kLeastAddressSpaceBytes = 4096 * kMiB;
// So that one window of a region is enough.
constexpr uint64_t kAlignmentBytes = 1024 * kMiB;

struct Slab {
  Slab(const Region& in, uint64_t at, uint64_t bytes)
      : region(in), offset(at), mapping(in.fd(), at, bytes) {}
  ~Slab() { region.discard(offset, mapping.size()); }

  const Region& region;
  uint64_t offset;
  Mapping mapping;
};

}  // namespace

SlotMemory::SlotMemory(int fd)
    : read_only_(fd, Mapping::Access::kReadOnly),
      end_(file_bytes(fd)),
      start_(end_ < kLeastFileBytes ? end_ : end_ - end_ % kAlignmentBytes - kMostBytes) {}

bool SlotMemory::has_room() const {
  return start_ < end_ && address_space_limit_bytes() >= kLeastAddressSpaceBytes;
}

std::shared_ptr<const Mapping> SlotMemory::add_slab(uint64_t bytes) {
  if (bytes > end_ - start_ - used_bytes_) throw Error(LC_ERR_RESOURCE, "out of shared memory");
  const auto slab = std::make_shared<Slab>(read_only_, start_ + used_bytes_, bytes);
  used_bytes_ += bytes;
  return {slab, &slab->mapping};
}

}  // namespace lc::shm
