#include "mpi/allocations.hpp"

#include "latecomer/extension.h"

namespace lc::mpi {

namespace {

// A library buffer takes whole pages. MPI packs smaller blocks together, and programs count on it:
// Open MPI attaches only 64 separate pages to a dynamic window.
constexpr int64_t kLeastBytes = 4096;

}  // namespace

Allocations& Allocations::instance() {
  static auto* const only = new Allocations;
  return *only;
}

void Allocations::open(lc_comm* world) {
  const std::lock_guard lock(mutex_);
  world_ = world;
}

void Allocations::close() {
  const std::lock_guard lock(mutex_);
  if (!blocks_.empty()) lc_keep_buffers(world_);
  world_ = nullptr;
}

bool Allocations::allocate(int64_t bytes, void** block) {
  if (bytes < kLeastBytes) return false;
  const std::lock_guard lock(mutex_);
  if (!world_ || lc_alloc(world_, bytes, block) != LC_OK) return false;
  blocks_.insert(*block);
  return true;
}

bool Allocations::free(void* block) {
  const std::lock_guard lock(mutex_);
  if (blocks_.erase(block) == 0) return false;
  if (world_) lc_free(world_, block);
  return true;
}

}  // namespace lc::mpi
