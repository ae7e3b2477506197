#pragma once

#include <utility>

#include "base/types.hpp"

namespace lc::shm {

inline constexpr uint64_t kPageBytes = 4 * kKiB;
inline constexpr uint64_t kHugePageBytes = 2 * kMiB;

// The whole pages of the system's size in which `bytes` lie.
std::span<std::byte> pages_of(ByteView bytes);

// Ends a new child if an earlier fork handler has mapped something where its parent has the shared
// `bytes`. The program's pointers and that handler's would otherwise lead to the same memory.
void require_unused_in_child(ByteView bytes) noexcept;

// Owns one range of this process's address space. No child process ever inherits a shared one.
class Mapping {
 public:
  enum class Access : uint8_t { kReadWrite, kReadOnly, kNone };

  Mapping() = default;
  // `offset` need not be that of a page.
  Mapping(int fd, uint64_t offset, uint64_t bytes, Access access = Access::kReadWrite);
  // Without any access. It starts on a huge page unless address space is limited.
  static Mapping closed(int fd, uint64_t offset, uint64_t bytes);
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
  // Grants access to some whole pages of a mapping that was made from `fd` and `offset` with none.
  void open(uint64_t first, uint64_t end, int fd, uint64_t offset, Access access) const;
  // Moves the pages over those at `place` if the system lets it, and then no longer owns them.
  void move_to(const void* place);

  // For a shared mapping that the program may have handed to other libraries.
  void before_fork() const noexcept;
  // Takes the addresses that a shared mapping has in the parent, if they are still unused. So a
  // pointer into them faults, and never comes to point at something else.
  void reserve_in_child() const noexcept;

 private:
  std::span<std::byte> bytes_;
};

}  // namespace lc::shm
