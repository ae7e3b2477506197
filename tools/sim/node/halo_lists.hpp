#pragma once

#include "protocol/schedule/halo_exchange.hpp"
#include "sim/world.hpp"

namespace lc::sim {

// A rank's blocks to and from other nodes. A receive's index is its direction.
protocol::HaloLists halo_lists(const World& world, Rank rank, uint32_t step);

}  // namespace lc::sim
