#pragma once

namespace lc::hosts {

// Serves a head on the standard input and output, until that says Goodbye or is lost (redial.hpp).
// It runs this host's launcher as its child, and passes on that's streams, signals and reports. No
// process of the job outlives it. The process must have one thread and no other job.
void run_daemon();

}  // namespace lc::hosts
