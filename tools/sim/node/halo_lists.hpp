#pragma once

#include "protocol/schedule/halo_exchange.hpp"
#include "sim/world.hpp"

namespace lc::sim {

// A rank's blocks to and from other nodes. A receive's index is its direction, and so is a send's
// place.
protocol::HaloLists halo_lists(const World& world, Rank rank);

}  // namespace lc::sim
