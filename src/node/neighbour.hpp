#pragma once

#include "node/region.hpp"

namespace lc::node {

// What one process of this node, which may be this one, shares with the others for as long as it
// runs: its library buffers, a way to wake its engine, and if the kernel allows, a look at its
// private memory.
class Neighbour {
 public:
  // Library buffers start here.
  static constexpr uint64_t kHeapStartBytes = 64 * kKiB;  // The largest size of a page.

  // `doorbell` is a pipe opened for both reading and writing, so that writing never raises SIGPIPE.
  Neighbour(int pid, Fd heap_file, Fd doorbell);

  Region& heap() { return heap_; }
  int doorbell_fd() const { return doorbell_.get(); }

  // Call after the news has been stored. Costs one load while the engine is awake.
  void wake_engine();
  // By the engine, which must look for news once more after saying that it will sleep.
  void set_engine_asleep(bool asleep) { flags().engine_asleep.store(asleep); }
  void drain_doorbell();

  // Before the job's first barrier, every process tries each local one, itself included.
  void probe_private_memory();
  // After it: whether they all were let in.
  bool private_memory_readable() const { return !flags().unreadable.load(); }
  // Returns 0, or an errno. ESRCH says that the process is gone.
  int read_private_memory(uint64_t address, std::span<std::byte> out) const;

 private:
  // At the start of the heap's file.
  struct Flags {
    std::atomic<bool> engine_asleep;
    alignas(2 * kCacheLineBytes) std::atomic<bool> unreadable;
    // Read along with private memory. A process that has been given a dead rank's pid has no such
    // number at that address.
    uint64_t identity;
    uint64_t identity_address;
  };

  Flags& flags() const { return *reinterpret_cast<Flags*>(flags_.data()); }

  int pid_;
  Fd heap_file_;
  Fd doorbell_;
  Region heap_;
  Mapping flags_;
};

}  // namespace lc::node
