#pragma once

// One rank of the real node, in a process of its own. It has the library's SlotCarrier, player and
// buffers, in the library's shared memory. The first rank only posts, and checks all that the node
// has sent and found after each step.

#include "rig/replay/meter.hpp"
#include "rig/replay/scene.hpp"

namespace lc::replay {

// Throws if anything is wrong.
void play_rank(const Scene& scene, Stage& stage, uint32_t local_index, Tally& tally);

}  // namespace lc::replay
