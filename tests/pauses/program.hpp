#pragma once

#include "pauses/call.hpp"

namespace lc::pauses {

// What each rank of a job does: a series of *phases*, each on a communicator of some kind. A phase
// repeats a step of a few calls, as real programs do, so that the library learns who is late. All
// ranks draw the same calls from the seed. Each draws for itself its buffers, how far it runs ahead
// and how it waits. Some phases end in an abort, and the survivors go on.
//
// Throws a Violation at a wrong value, at an error without an abort, or if ranks differ on which
// calls succeeded.
void run_program(lc_comm* world, uint64_t seed, Repertoire repertoire);

}  // namespace lc::pauses
