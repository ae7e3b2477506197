#include "recovery/sim/scarce_memory.hpp"

#include <cstdlib>
#include <new>
#include <utility>

namespace lc::faultsim {

namespace {
thread_local int64_t allocations_left = ScarceMemory::kPlenty;
}

ScarceMemory::ScarceMemory(int64_t allowed) : outer_(std::exchange(allocations_left, allowed)) {}

ScarceMemory::~ScarceMemory() { allocations_left = outer_; }

}  // namespace lc::faultsim

#ifndef LATECOMER_SANITIZED
[[gnu::noinline]] void* operator new(size_t bytes) {
  if (void* memory = lc::faultsim::allocations_left-- == 0 ? nullptr : std::malloc(bytes))
    return memory;
  throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t /*bytes*/) noexcept {
  std::free(memory);
}
#endif
