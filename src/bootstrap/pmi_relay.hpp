#pragma once

namespace lc::bootstrap {

// Slurm never answers a second beginning of a PMI session, so an MPI that starts after us would
// hang. This puts a socket of our own in the place of the descriptor `session`, which we have
// begun. Until the process ends, a thread answers any beginning there, and passes all else on.
void relay_begun_session(int session);

}  // namespace lc::bootstrap
