#pragma once

// Finds running jobs by the shared files that their ranks hold open. The kernel lets only a
// process's own user, and root, list or open those.

#include "status/report.hpp"

namespace lc::status {

// A report for each communicator that has a rank on this machine, the world first.
using Job = std::vector<CommReport>;

// The jobs of this user, or those that have `pid` or a descendant of it as a rank.
std::vector<Job> find_jobs(std::optional<pid_t> pid);

}  // namespace lc::status
