#include "shm/region.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <bit>

#include "base/error.hpp"
#include "base/limits.hpp"

namespace lc::shm {

namespace {
// Pages that are used through two mappings are faulted in twice, and counted twice in a process's
// resident size. So where address space is free, one window is enough for most programs.
constexpr uint64_t kLargestWindowBytes = 1024 * kMiB;
constexpr uint64_t kSmallestWindowBytes = 4 * kMiB;
// With this much more, a piece that starts in a window seldom needs another mapping.
constexpr uint64_t kOverlapBytes = 2 * kMiB;
constexpr uint64_t kOpeningBytes = 16 * kMiB;
// A system call costs about as much as a fault.
constexpr uint64_t kLeastMappedBytes = 2 * kPageBytes;
constexpr int kPopulateRead = 22;  // Older headers lack MADV_POPULATE_READ.
constexpr int kCollapse = 25;      // And MADV_COLLAPSE, of Linux 6.1.
}  // namespace

Fd create_shared_file(const char* name) {
  Fd file(::memfd_create(name, MFD_CLOEXEC));
  if (!file || ::fchmod(file.get(), S_IRUSR | S_IWUSR) != 0 ||
      ::ftruncate(file.get(), std::min(kLargestFileBytes, file_size_limit_bytes())) != 0) {
    throw_errno(LC_ERR_RESOURCE, "create shared memory");
  }
  return file;
}

uint64_t file_bytes(int fd) {
  struct stat facts {};
  if (::fstat(fd, &facts) != 0) throw_errno(LC_ERR_RESOURCE, "measure shared memory");
  return facts.st_size;
}

Region::Region(int fd, Mapping::Access access) : fd_(fd), access_(access) {
  const uint64_t share_bytes = address_space_limit_bytes() / recent_.size();
  window_shift_ =
      std::bit_width(std::clamp(share_bytes, kSmallestWindowBytes, kLargestWindowBytes)) - 1;
}

const Region::Window* Region::map(uint64_t offset, uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  auto window = std::ranges::find_if(
      windows_, [&](auto& some) { return some.covers(offset, bytes, some.mapping.size()); });
  if (window == windows_.end()) {
    const uint64_t first = offset - offset % window_bytes();
    const uint64_t length = round_up(offset + bytes + 1 - first, window_bytes()) + kOverlapBytes;
    windows_.emplace_front(first, Mapping::closed(fd_, first, length));
    window = windows_.begin();
  }
  const uint64_t wanted_bytes = std::min(
      window->mapping.size(), round_up(offset + bytes + 1 - window->offset, kOpeningBytes));
  if (wanted_bytes > window->open_bytes) {
    const auto overlapped = [&](uint64_t end) {
      return end == 0 ? 0 : std::min(end + kOverlapBytes, window->mapping.size());
    };
    if (const uint64_t from = overlapped(window->open_bytes); from < window->mapping.size())
      window->mapping.open(from, overlapped(wanted_bytes), fd_, window->offset, access_);
    window->open_bytes = wanted_bytes;
  }
  recent(offset) = &*window;
  return &*window;
}

void Region::map_pages(uint64_t offset, uint64_t bytes, Nearby nearby) {
  constexpr uint64_t kPartBytes = kMiB / 16;
  if (bytes < kLeastMappedBytes) return;
  const uint64_t unit = nearby == Nearby::kMorePayloads ? kMiB : kPartBytes;
  const uint64_t end = round_up(offset + bytes, unit);
  for (uint64_t at = offset / unit * unit, length = 0; at < end; at += length) {
    length = std::min(end - at, kMiB - at % kMiB);
    const Window& window = window_for(at, length);
    const uint16_t parts = ((1 << length / kPartBytes) - 1) << at % kMiB / kPartBytes;
    std::atomic<uint16_t>& mapped = window.mapped[(at - window.offset) / kMiB];
    if ((mapped.load(std::memory_order_relaxed) & parts) == parts) continue;
    mapped.fetch_or(parts, std::memory_order_relaxed);
    // Pages of a shared file that are mapped for reading can be written without another fault.
    ::madvise(window.mapping.data() + (at - window.offset), length, kPopulateRead);
  }
}

// Unlike MADV_HUGEPAGE, this needs no setting of the system's, but one small page must be there.
void Region::use_huge_pages(uint64_t offset, uint64_t bytes) {
  if (address_space_limit_bytes() != kUnlimited) return;
  for (uint64_t first = round_up(offset, kHugePageBytes); first + kHugePageBytes <= offset + bytes;
       first += kHugePageBytes) {
    std::byte* const page = at(first, kHugePageBytes).data();
    ::madvise(page, kPageBytes, kPopulateRead);
    if (::madvise(page, kHugePageBytes, kCollapse) != 0 && errno != EAGAIN) return;
  }
}

void Region::read(uint64_t offset, std::span<std::byte> out) const {
  for (uint64_t done = 0; done < out.size();) {
    const ssize_t count = ::pread(fd_, &out[done], out.size() - done, offset + done);
    if (count > 0) {
      done += count;
    } else if (count == 0 || errno != EINTR) {
      throw_errno(LC_ERR_RESOURCE, "read shared memory");
    }
  }
}

void Region::discard(uint64_t offset, uint64_t bytes) const {
  ::fallocate(fd_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, bytes);
}

void Region::before_fork() noexcept {
  mutex_.lock();
  for (const Window& window : windows_) window.mapping.before_fork();
}

void Region::after_fork(bool in_child) noexcept {
  if (in_child) {
    for (const Window& window : windows_) window.mapping.reserve_in_child();
  }
  mutex_.unlock();
}

}  // namespace lc::shm
