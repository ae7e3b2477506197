#pragma once

#include <sys/mman.h>

#include <new>

#include "pauses/pauses.hpp"

namespace lc::pauses {

// A value, zero at first, that this process shares with those it forks. It is never freed.
template <typename T>
T& make_inherited() {
  void* memory =
      ::mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  return *static_cast<T*>(memory);
}

// Forks the ranks of the job that `seed` describes, and waits for them. If one of them finds a
// violation, crashes or hangs, prints that and returns false. With `through_slots`, the job uses
// libfabric, and pieces that are too long for its packets.
bool run_job(uint64_t seed, bool through_slots, Coverage& coverage);

}  // namespace lc::pauses
