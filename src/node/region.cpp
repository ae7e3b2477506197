#include "node/region.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <bit>

#include "base/error.hpp"

namespace lc::node {

namespace {
// Pages that are used through two mappings are counted twice in a process's resident size, so the
// first mapping is large enough for most programs. It costs only address space.
constexpr uint64_t kFirstMappingBytes = 256 * kMiB;
}  // namespace

Fd create_shared_file(const char* name) {
  Fd file(::memfd_create(name, MFD_CLOEXEC));
  if (!file || ::fchmod(file.get(), S_IRUSR | S_IWUSR) != 0 ||
      ::ftruncate(file.get(), kSharedFileBytes) != 0) {
    throw_errno(LC_ERR_RESOURCE, "create shared memory");
  }
  return file;
}

Fd open_descriptor_of(int pid, int fd) {
  const std::string path = fmt::format("/proc/{}/fd/{}", pid, fd);
  Fd file(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK));
  if (!file) throw_errno(LC_ERR_RESOURCE, "open " + path + ", which another local rank shares");
  return file;
}

Region::~Region() {
  for (const Mapping& mapping : mappings_) ::munmap(mapping.data(), mapping.size());
}

const Region::Mapping* Region::grow(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  if (!mappings_.empty() && mappings_.back().size() >= bytes) return &mappings_.back();
  if (bytes > kRegionBytes) throw Error(LC_ERR_RESOURCE, "out of shared memory");

  const uint64_t length = std::bit_ceil(std::max(bytes, kFirstMappingBytes));
  const int protection = access_ == Access::kReadOnly ? PROT_READ : PROT_READ | PROT_WRITE;
  void* base = ::mmap(nullptr, length, protection, MAP_SHARED | MAP_NORESERVE, fd_, file_offset_);
  if (base == MAP_FAILED) throw_errno(LC_ERR_RESOURCE, "map shared memory");
  // A core dump would touch, and so allocate, every page.
  ::madvise(base, length, MADV_DONTDUMP);
  latest_ = &mappings_.emplace_back(static_cast<std::byte*>(base), length);
  return &mappings_.back();
}

void Region::discard(uint64_t offset, uint64_t bytes) const {
  ::fallocate(fd_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, file_offset_ + offset, bytes);
}

}  // namespace lc::node
