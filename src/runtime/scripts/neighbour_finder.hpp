#pragma once

// Finds the local ranks that share a last-level cache with this one, as each enters an operation.
//
// Mostly hwloc has told (LocalProcess::cache). Where it cannot, and cores far from each other are
// known to differ clearly, a rank writes a few lines for every other as it enters. Each times its
// reading of those that earlier ranks have written for it. That is done every time, because a
// hypervisor moves its guest's cores within seconds.

#include "runtime/group.hpp"
#include "script/presums.hpp"

namespace lc::runtime {

class NeighbourFinder {
 public:
  NeighbourFinder(shm::CommMemory& memory, uint32_t own_index)
      : memory_(memory), own_index_(own_index) {}

  // Before the rank draws its ticket. Returns whether there is a way to find neighbours.
  bool show_presence(Seq seq);
  // Afterwards, if there is. It cannot throw.
  script::Neighbours find(Seq seq) const;

 private:
  uint32_t cache_of(uint32_t index) const { return memory_.local_process(index)->cache().load(); }
  std::atomic<Seq>* probe(uint32_t writer, uint32_t line, uint32_t reader) const;
  bool is_near(uint32_t writer, Seq seq) const;

  shm::CommMemory& memory_;
  uint32_t own_index_;
  std::span<std::byte> probes_;  // Empty unless cores are timed.
};

}  // namespace lc::runtime
