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

inline constexpr uint32_t kUnknownCache = 0;
// A number for the last-level cache of each rank. It is unknown for a rank that may run in several,
// and for all in a virtual machine on AMD's processors, whose guests are told of one for many.
std::vector<uint32_t> find_caches(std::span<const cpu_set_t> cpus_of_ranks);

}  // namespace lc::runtime
