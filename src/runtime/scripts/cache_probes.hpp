#pragma once

// Finds the ranks that share a cache with this one, where the topology does not tell. A virtual
// machine's cores lie wherever its host likes, and move within seconds, so this is done in every
// call, in about 10 us.
//
// Before a rank draws its ticket, it writes a few scattered lines for each other rank. Afterwards
// it times its reading of those that the others have written for it. A line comes several times
// quicker from a core of the same cache. A wrong answer only costs time: see script/presums.hpp.

#include "script/presums.hpp"
#include "shm/comm_memory.hpp"

namespace lc::runtime {

class CacheProbes {
 public:
  // Fewer ranks would be too thinly spread to form groups, and the lines grow with their square.
  static constexpr bool suit(uint32_t local_ranks) {
    return local_ranks >= 16 && local_ranks <= kMostRanks;
  }

  CacheProbes(shm::CommMemory& memory, uint32_t local_index) : memory_(memory), own_(local_index) {}

  // This maps all that `time` will read, and so may throw.
  void write(Seq seq);
  // Among those that have written for `seq`.
  script::Neighbours time(Seq seq) const;

 private:
  static constexpr uint32_t kMostRanks = 64;
  struct Probe;

  Probe& probe(uint32_t writer, uint32_t reader, uint32_t number) const;

  shm::CommMemory& memory_;
  uint32_t own_;
  Probe* probes_ = nullptr;
};

}  // namespace lc::runtime
