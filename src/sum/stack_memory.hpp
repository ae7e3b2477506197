#pragma once

#include <memory_resource>

#include "base/types.hpp"

namespace lc::sum {

// Hands out its own bytes, and then the heap's. All are freed together.
template <size_t kBytes>
class StackMemory final : public std::pmr::monotonic_buffer_resource {
 public:
  StackMemory() : monotonic_buffer_resource(bytes_, kBytes) {}

 private:
  alignas(kCacheLineBytes) std::byte bytes_[kBytes];
};

}  // namespace lc::sum
