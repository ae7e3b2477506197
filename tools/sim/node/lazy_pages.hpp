#pragma once

#include <sys/mman.h>

#include "base/error.hpp"

namespace lc::sim {

// Zeros that cost nothing until they are used, like the runtime's shared memory.
class LazyPages {
 public:
  explicit LazyPages(size_t bytes)
      : bytes_(bytes),
        memory_(::mmap(nullptr, bytes_, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) {
    if (memory_ == MAP_FAILED) throw_errno(LC_ERR_RESOURCE, "map the nodes' shared memory");
    ::madvise(memory_, bytes_, MADV_NOHUGEPAGE);
  }
  LazyPages(const LazyPages&) = delete;
  ~LazyPages() { ::munmap(memory_, bytes_); }

  template <typename T>
  T* as() const {
    return static_cast<T*>(memory_);
  }

 private:
  size_t bytes_;
  void* memory_;
};

}  // namespace lc::sim
