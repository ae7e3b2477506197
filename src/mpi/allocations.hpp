#pragma once

#include <mutex>
#include <unordered_set>

#include "latecomer/latecomer.h"

namespace lc::mpi {

// The library buffers that MPI_Alloc_mem has handed out. Like MPI's own memory, they outlast
// MPI_Finalize, in which MPI itself may still use them. Thread-safe.
class Allocations {
 public:
  // Never destroyed: a program may finalize in a handler that runs at its exit.
  static Allocations& instance();

  void open(lc_comm* world);
  // Before the world is freed.
  void close();

  // Each returns false if the block is for MPI to deal with.
  bool allocate(int64_t bytes, void** block);
  bool free(void* block);

 private:
  std::mutex mutex_;
  lc_comm* world_ = nullptr;
  std::unordered_set<void*> blocks_;
};

}  // namespace lc::mpi
