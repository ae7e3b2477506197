#pragma once

#include "bench/collectives.hpp"

namespace lc::bench {

// Where this rank runs, relative to the others. Emulated nodes count as the one machine they are.
struct Placement {
  bool one_machine = true;    // All ranks read the same clock.
  double ranks_per_core = 1;  // On the cores that this rank may use.

  bool shares_cores() const { return ranks_per_core > 1; }
};

// Collective.
Placement find_placement(Collectives& job);

// The same for every process of this machine, whatever its network namespace.
int64_t machine_id();

}  // namespace lc::bench
