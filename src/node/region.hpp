#pragma once

// The memory that a node's processes share lives in anonymous files, which the kernel frees with
// their last user, however that ends. The files are vast and sparse: only pages that are touched
// take memory, so each purpose can have a fixed range to itself and needs no lock to grow.

#include <atomic>
#include <list>
#include <mutex>

#include "base/fd.hpp"
#include "base/types.hpp"

namespace lc::node {

inline constexpr uint64_t kPageBytes = 4 * kKiB;
inline constexpr uint64_t kRegionBytes = uint64_t{1} << 38;
inline constexpr uint64_t kSharedFileBytes = uint64_t{1} << 62;

Fd create_shared_file(const char* name);
// Another local process's descriptor, for reading and writing.
Fd open_descriptor_of(int pid, int fd);

// One range of a shared file, mapped as far as it has been used. Thread-safe.
class Region {
 public:
  enum class Access : uint8_t { kReadWrite, kReadOnly };

  // `fd` must outlive the region.
  Region(int fd, uint64_t file_offset, Access access = Access::kReadWrite)
      : fd_(fd), file_offset_(file_offset), access_(access) {}
  Region(const Region&) = delete;
  ~Region();

  // Stays valid as long as the region.
  std::span<std::byte> at(uint64_t offset, uint64_t bytes) {
    const Mapping* mapping = latest_.load(std::memory_order_acquire);
    if (!mapping || offset + bytes > mapping->size()) mapping = grow(offset + bytes);
    return mapping->subspan(offset, bytes);
  }
  // Gives the whole pages among these bytes back to the system. All read as zeros afterwards.
  void discard(uint64_t offset, uint64_t bytes) const;

 private:
  using Mapping = std::span<std::byte>;

  const Mapping* grow(uint64_t bytes);

  int fd_;
  uint64_t file_offset_;
  Access access_;
  std::mutex mutex_;
  // Each larger than the last. The old ones stay because pointers into them are still in use.
  std::list<Mapping> mappings_;
  std::atomic<const Mapping*> latest_ = nullptr;
};

}  // namespace lc::node
