#pragma once

#include <span>

#include "latecomer/latecomer.h"

namespace lc::test {

// Each makes one collective call, and tells the referee if it succeeds with a wrong result.
struct Collective {
  const char* name;
  lc_status (*call)(lc_comm* comm, size_t count);
};

std::span<const Collective> all_collectives();

lc_status allreduce(lc_comm* comm, size_t count);
// Several requests at once. `meanwhile` is called before they are waited for.
lc_status overlap_sums(lc_comm* comm, size_t count, void (*meanwhile)(lc_comm* comm));

}  // namespace lc::test
