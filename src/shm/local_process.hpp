#pragma once

#include "shm/bells.hpp"
#include "shm/core_loan.hpp"
#include "shm/slot_memory.hpp"

namespace lc::shm {

// What one process of this node, which may be this one, shares with the others for as long as it
// runs: its library buffers, its engine's slots, a way to wake that engine, and the loan of its
// core.
class LocalProcess {
 public:
  // Library buffers start here.
  static constexpr uint64_t kHeapStartBytes = 64 * kKiB;  // The largest size of a page.

  // `doorbell` is a pipe opened for both reading and writing, so that writing never raises SIGPIPE.
  LocalProcess(Fd heap_file, Fd doorbell);

  Region& heap() { return heap_; }
  SlotMemory& slots() { return slots_; }
  int doorbell_fd() const { return doorbell_.get(); }

  // Call after storing the change. Costs one load while the engine is awake.
  void wake_engine();
  // By the engine, which must look for work once more after saying that it will sleep.
  void set_engine_asleep(bool asleep) { flags_->engine_asleep.store(asleep); }
  void drain_doorbell();
  Bells& bells() { return flags_->bells; }

  CoreLoan& core_loan() { return flags_->core_loan; }
  // Zero until the node's lowest rank has set it. Only speed depends on it.
  std::atomic<uint32_t>& domain() { return flags_->domain; }
  // Likewise. Ranks with the same number share a last-level cache.
  std::atomic<uint32_t>& cache() { return flags_->cache; }

 private:
  struct Flags {
    std::atomic<bool> engine_asleep;
    std::atomic<uint32_t> domain;
    std::atomic<uint32_t> cache;
    CoreLoan core_loan;
    Bells bells;
  };
  static_assert(sizeof(Flags) <= kPageBytes);

  Fd heap_file_;
  Fd doorbell_;
  Region heap_;
  SlotMemory slots_;
  Mapping first_page_;
  Flags* flags_;
};

}  // namespace lc::shm
