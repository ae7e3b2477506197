#include "shm/mapping.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/error.hpp"
#include "base/limits.hpp"

namespace lc::shm {

namespace {
uint64_t within_page(uint64_t place) { return place % ::sysconf(_SC_PAGESIZE); }
}  // namespace

Mapping::Mapping(int fd, uint64_t offset, uint64_t bytes, Access access) {
  const uint64_t lead = within_page(offset);
  const int protection = access == Access::kReadOnly ? PROT_READ : PROT_READ | PROT_WRITE;
  void* base =
      ::mmap(nullptr, lead + bytes, protection, MAP_SHARED | MAP_NORESERVE, fd, offset - lead);
  if (base == MAP_FAILED) {
    throw_errno(LC_ERR_RESOURCE, fmt::format("map {} MiB more of shared memory{}",
                                             ceil_div(bytes, kMiB), mention_address_space_limit()));
  }
  // A core dump would touch, and so allocate, every page.
  ::madvise(base, lead + bytes, MADV_DONTDUMP);
  if (access == Access::kReadWrite) ::madvise(base, lead + bytes, MADV_DONTFORK);
  bytes_ = {static_cast<std::byte*>(base) + lead, bytes};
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
  const uint64_t lead = within_page(reinterpret_cast<uintptr_t>(data()));
  ::munmap(data() - lead, lead + size());
}

bool Mapping::move_to(void* place) {
  if (bytes_.empty()) return false;
  if (::mremap(data(), size(), size(), MREMAP_MAYMOVE | MREMAP_FIXED, place) == MAP_FAILED)
    return false;
  bytes_ = {};
  return true;
}

}  // namespace lc::shm
