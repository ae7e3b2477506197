#pragma once

// `latecomer run --hosts`: one command for a whole job.
//
// The head starts a daemon on every host at once, and sends each the Site. When there is a Ready
// host for every node, each is told to Start the same launcher that a user could have started
// there by hand. Launchers find each other at node 0 as always, so the job runs on while the head
// cannot be reached. A daemon that is told Goodbye kills all that it has started, so nothing
// outlives the head: see shell_process.hpp. Hosts that are left over are *spares*, and wait until
// the SpareRule finds a use.

#include "base/settings.hpp"
#include "hosts/host_list.hpp"
#include "hosts/remote_shell.hpp"
#include "launch/options.hpp"

namespace lc::hosts {

struct Job {
  std::vector<Host> hosts;
  // --spares: so many of the last hosts wait, to take the place of a node that is lost. Measured on
  // namespaces, a loss of power then costs about 3.2 s. Off because they stand idle, and the
  // program must rejoin and restore its state. Turn it on for long, unattended jobs that do so. See
  // journal/one-command.md.
  uint32_t spares = 0;
  RemoteShell shell = RemoteShell::usual();
  launch::Options options;  // Of every launcher, but for its place and its ranks.
};

// Returns the exit code. Takes over the process's signals and standard streams.
int run_head(const Job& job, const Settings& settings);

}  // namespace lc::hosts
