#pragma once

#include "base/settings.hpp"
#include "launch/options.hpp"
#include "launch/overseer.hpp"

namespace lc::launch {

// Connects to the other machines' launchers, if any, runs this machine's ranks to their end and
// returns the exit code. Launchers exchange the ranks' addresses and reports of failure, never
// commands. Takes over the process's signals and children, so the process must have one thread and
// no other job.
int run_job(const Options& options, const Settings& settings, const Overseer& overseer = {});

}  // namespace lc::launch
