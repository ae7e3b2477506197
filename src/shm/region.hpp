#pragma once

// The memory that a node's processes share lives in anonymous files, which the kernel frees with
// their last user, however that ends. A file is given its whole size at once, which is vast unless
// `ulimit -f` forbids that. Only pages that are touched take memory, and growing needs no lock.

#include <array>
#include <atomic>
#include <list>
#include <mutex>
#include <vector>

#include "base/fd.hpp"
#include "shm/mapping.hpp"

namespace lc::shm {

inline constexpr uint64_t kLargestFileBytes = uint64_t{1} << 44;

Fd create_shared_file(const char* name);
uint64_t file_bytes(int fd);

// Whether the megabyte around a payload is full of others that will be used as it is.
enum class Nearby : uint8_t { kUnused, kMorePayloads };

// A shared file, mapped in windows as it is used. They are large, unless `ulimit -v` makes address
// space scarce. A mapping runs on past its window as far as any range that starts in it needs, and
// stays as long as the region, because pointers into it are in use. It is opened only about as far
// as it is used, because mlockall gives memory to every page that can be read. Thread-safe.
class Region {
 public:
  // `fd` must outlive the region.
  explicit Region(int fd, Mapping::Access access = Mapping::Access::kReadWrite);
  Region(const Region&) = delete;

  std::span<std::byte> at(uint64_t offset, uint64_t bytes) {
    const Window& window = window_for(offset, bytes);
    return {window.mapping.data() + (offset - window.offset), bytes};
  }
  // Any rank may get any piece, so each would go on meeting new pages for dozens of steps, at a
  // fault each. This maps the pages of payloads, and those `nearby`, unless it has done so before.
  // It also makes them exist. Only time is lost if the system declines.
  void map_pages(uint64_t offset, uint64_t bytes, Nearby nearby);
  // Puts a huge page wherever one fits within these bytes. Only time is lost if the system
  // declines.
  void use_huge_pages(uint64_t offset, uint64_t bytes);
  // Copies without a mapping, and so needs no address space.
  void read(uint64_t offset, std::span<std::byte> out) const;
  // Gives the whole pages among these bytes back to the system. All read as zeros afterwards.
  void discard(uint64_t offset, uint64_t bytes) const;

  // These reserve every window's addresses in the child. No other is mapped between the two.
  void before_fork() noexcept;
  void after_fork(bool in_child) noexcept;

  int fd() const { return fd_; }
  uint64_t window_bytes() const { return uint64_t{1} << window_shift_; }

 private:
  struct Window {
    uint64_t offset;
    Mapping mapping;
    // For each megabyte, the sixteenths that map_pages() has mapped.
    mutable std::vector<std::atomic<uint16_t>> mapped;
    std::atomic<uint64_t> open_bytes = 0;  // So is an overlap beyond them.

    Window(uint64_t first, Mapping closed)
        : offset(first), mapping(std::move(closed)), mapped(mapping.size() / kMiB) {}
    // Whether the range lies within its first `length` bytes.
    bool covers(uint64_t first, uint64_t bytes, uint64_t length) const {
      return first >= offset && first + bytes <= offset + length;
    }
  };

  std::atomic<const Window*>& recent(uint64_t offset) {
    return recent_[(offset >> window_shift_) % recent_.size()];
  }
  const Window& window_for(uint64_t offset, uint64_t bytes) {
    const Window* window = recent(offset).load(std::memory_order_acquire);
    const bool is_open = window && window->covers(offset, bytes, window->open_bytes);
    return is_open ? *window : *map(offset, bytes);
  }
  const Window* map(uint64_t offset, uint64_t bytes);

  int fd_;
  Mapping::Access access_;
  uint8_t window_shift_;
  std::array<std::atomic<const Window*>, 512> recent_{};  // A cache of `windows_`.
  std::mutex mutex_;
  std::list<Window> windows_;  // The newest first.
};

}  // namespace lc::shm
