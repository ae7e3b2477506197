#pragma once

// One core stands for all other nodes. It cannot write at a link's rate, so it streams a step's
// bodies into their slots beforehand, and lands only the trailers on time.
//
// Addends come at the pace at which the node sends its own. Results follow its last one, at the
// link's rate. Then come the reports of the nodes under it, and the votes a round trip after its
// own report and its last result.

#include "rig/replay/scene.hpp"

namespace lc::replay {

void play_peers(const Scene& scene, Stage& stage);

}  // namespace lc::replay
