#pragma once

#include <utility>

#include "base/types.hpp"

namespace lc::shm {

inline constexpr uint64_t kPageBytes = 4 * kKiB;

// Owns one range of this process's address space.
class Mapping {
 public:
  enum class Access : uint8_t {
    kReadWrite,  // Absent in a forked child.
    kReadOnly,
    kUsersBuffers,  // Writable, and left to Heap to deal with at a fork.
  };

  Mapping() = default;
  // `offset` need not be that of a page.
  Mapping(int fd, uint64_t offset, uint64_t bytes, Access access = Access::kReadWrite);
  // Zeros that are shared with nobody. Empty if there is no room.
  static Mapping anonymous(uint64_t bytes);
  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  Mapping& operator=(Mapping other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Mapping();

  std::byte* data() const { return bytes_.data(); }
  uint64_t size() const { return bytes_.size(); }
  // Moves the pages over those at `place`, and no longer owns them. Returns whether it did.
  bool move_to(void* place);

 private:
  std::span<std::byte> bytes_;
};

}  // namespace lc::shm
