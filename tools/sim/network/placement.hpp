#pragma once

#include "sim/machine.hpp"

namespace lc::sim {

// The leaf switch of each of a job's nodes, in the order of their ranks.
std::vector<uint32_t> place_on_leaves(const FabricFigures& figures, uint32_t nodes, uint64_t seed);

}  // namespace lc::sim
