#include "shm/mapping.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

#include "base/error.hpp"
#include "base/limits.hpp"

namespace lc::shm {

namespace {
uint64_t within_page(uint64_t place) { return place % ::sysconf(_SC_PAGESIZE); }

// As after mlockall(MCL_FUTURE). The kernel refuses to discard a locked page.
bool new_mappings_are_locked() {
  const Mapping page = Mapping::anonymous(kPageBytes);
  return page.size() > 0 && ::madvise(page.data(), page.size(), MADV_DONTNEED) != 0;
}

// A locked mapping that is accessible from the start takes all its pages. But a policy may forbid
// mprotect to grant access, so that way is taken only if it must be.
void* map_unlocked(void* place, int fd, uint64_t offset, uint64_t bytes, int protection) {
  const int flags = MAP_SHARED | MAP_NORESERVE | (place != nullptr ? MAP_FIXED : 0);
  if (!new_mappings_are_locked()) return ::mmap(place, bytes, protection, flags, fd, offset);
  void* base = ::mmap(place, bytes, PROT_NONE, flags, fd, offset);
  if (base == MAP_FAILED) return base;
  ::munlock(base, bytes);
  if (::mprotect(base, bytes, protection) == 0) return base;
  if (place == nullptr) ::munmap(base, bytes);
  return MAP_FAILED;
}

// At `place`, unless that is null.
std::byte* map_shared(void* place, int fd, uint64_t offset, uint64_t bytes,
                      Mapping::Access access) {
  const int protection = (access == Mapping::Access::kNone ? 0 : PROT_READ) |
                         (access == Mapping::Access::kReadWrite ? PROT_WRITE : 0);
  void* base = map_unlocked(place, fd, offset, bytes, protection);
  if (base == MAP_FAILED) {
    throw_errno(LC_ERR_RESOURCE, fmt::format("map {} MiB more of shared memory{}",
                                             ceil_div(bytes, kMiB), mention_address_space_limit()));
  }
  // A core dump would touch, and so allocate, every page.
  ::madvise(base, bytes, MADV_DONTDUMP);
  ::madvise(base, bytes, MADV_DONTFORK);
  return static_cast<std::byte*>(base);
}

// Takes addresses that are unused, or returns the error. A new child asks the kernel directly, here
// and below: MPIs replace libc's mmap and mremap by hooks, which take locks that a thread of the
// parent may have held.
int reserve(std::span<std::byte> pages) {
  constexpr long kFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE;
  const long base = ::syscall(SYS_mmap, pages.data(), pages.size(), PROT_NONE, kFlags, -1L, 0L);
  if (base == -1) return errno;
  if (base == reinterpret_cast<long>(pages.data())) return 0;
  ::syscall(SYS_munmap, base, pages.size());  // Before Linux 4.17, the place is only a hint.
  return EEXIST;
}
}  // namespace

std::span<std::byte> pages_of(ByteView bytes) {
  const uint64_t lead = within_page(reinterpret_cast<uintptr_t>(bytes.data()));
  return {const_cast<std::byte*>(bytes.data()) - lead,
          round_up(lead + bytes.size(), ::sysconf(_SC_PAGESIZE))};
}

Mapping::Mapping(int fd, uint64_t offset, uint64_t bytes, Access access) {
  const uint64_t lead = within_page(offset);
  bytes_ = {map_shared(nullptr, fd, offset - lead, lead + bytes, access) + lead, bytes};
}

// The kernel would align it only if all shared memory were meant to have huge pages.
Mapping Mapping::closed(int fd, uint64_t offset, uint64_t bytes) {
  if (address_space_limit_bytes() != kUnlimited) return {fd, offset, bytes, Access::kNone};
  Mapping mapping(fd, offset, bytes + kHugePageBytes, Access::kNone);
  const uint64_t lead = -reinterpret_cast<uintptr_t>(mapping.data()) % kHugePageBytes;
  std::byte* const first = map_shared(mapping.data() + lead, fd, offset, bytes, Access::kNone);
  if (lead > 0) ::munmap(mapping.data(), lead);
  ::munmap(first + bytes, kHugePageBytes - lead);
  mapping.bytes_ = {first, bytes};
  return mapping;
}

// Not by mprotect, which a policy may forbid to grant access.
void Mapping::open(uint64_t first, uint64_t end, int fd, uint64_t offset, Access access) const {
  map_shared(data() + first, fd, offset + first, end - first, access);
}

Mapping Mapping::anonymous(uint64_t bytes) {
  void* base = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  Mapping mapping;
  if (base != MAP_FAILED) mapping.bytes_ = {static_cast<std::byte*>(base), bytes};
  return mapping;
}

Mapping::~Mapping() {
  if (bytes_.empty()) return;
  const std::span pages = pages_of(bytes_);
  ::munmap(pages.data(), pages.size());
}

void Mapping::move_to(const void* place) {
  if (bytes_.empty()) return;
  if (::syscall(SYS_mremap, data(), size(), size(), MREMAP_MAYMOVE | MREMAP_FIXED, place) != -1)
    bytes_ = {};
}

// An RDMA library that guards against forks lifts the ban from pages that it has done with.
void Mapping::before_fork() const noexcept {
  if (bytes_.empty()) return;
  const std::span pages = pages_of(bytes_);
  ::madvise(pages.data(), pages.size(), MADV_DONTFORK);
}

void Mapping::reserve_in_child() const noexcept {
  if (!bytes_.empty()) reserve(pages_of(bytes_));
}

void require_unused_in_child(ByteView bytes) noexcept {
  if (bytes.empty()) return;
  const std::span pages = pages_of(bytes);
  const int error = reserve(pages);
  if (error == 0) ::syscall(SYS_munmap, pages.data(), pages.size());
  if (error != EEXIST) return;
  constexpr std::string_view kText =
      "latecomer: in a forked child, an earlier pthread_atfork handler has mapped memory where the "
      "library's buffers belong. Register it after the library is loaded, or use posix_spawn.\n";
  [[maybe_unused]] const ssize_t written = ::write(STDERR_FILENO, kText.data(), kText.size());
  std::abort();
}

}  // namespace lc::shm
