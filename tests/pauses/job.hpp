#pragma once

#include <sys/mman.h>

#include <new>

#include "pauses/call.hpp"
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

// What a job's seed does not decide.
struct Variant {
  bool through_slots = false;  // It uses libfabric, and pieces that are too long for its packets.
  Repertoire repertoire = Repertoire::kBasic;
};

// Forks the ranks of the job that `seed` describes, and waits for them. If one of them finds a
// violation, crashes or hangs, prints that and returns false.
bool run_job(uint64_t seed, Variant variant, Coverage& coverage);

}  // namespace lc::pauses
