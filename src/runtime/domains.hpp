#pragma once

#include <sched.h>

#include <span>
#include <vector>

#include "base/types.hpp"

namespace lc::runtime {

// The domain (engine/domain_board.hpp) of each of a node's ranks, from the processors that it may
// run on. They are the smallest parts of the machine, from its last-level caches up, that have
// enough of these ranks. A machine whose topology cannot be read is one part.
std::vector<uint32_t> find_domains(std::span<const cpu_set_t> cpus_of_ranks);

}  // namespace lc::runtime
