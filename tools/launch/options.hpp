#pragma once

#include <string>

#include "base/types.hpp"

namespace lc::launch {

enum class Binding {
  kShare,  // The cores are divided evenly; ranks that outnumber the hardware threads are left free.
  kCore,   // One core each, in order, starting again if there are too few.
  kNone,
};

// Whose lines of output begin with their rank.
enum class Labels {
  kOthers,  // All but rank 0's, which is usually the program's result.
  kAll,
  kNone,
};

// What `latecomer run` was asked to do on this machine.
struct Options {
  std::vector<std::string> command;
  uint32_t ranks = 1;
  uint32_t emulated_nodes = 1;
  uint32_t launcher = 0;   // --node
  uint32_t launchers = 1;  // --nodes
  std::string rendezvous;  // HOST:PORT
  // --max-restarts, of each rank: a job can get its dead ranks back. Measured once on 16 machines,
  // all had a new communicator 0.10 s after a kill. Off because the program must rejoin and restore
  // its state, and a job on several machines can then not shrink below half. Turn it on for a
  // program that does so. See journal/full-size-again.md.
  uint32_t max_restarts = 0;
  // --replacement: lets this machine take a lost one's place, which no other launcher can. There is
  // no gain in time to measure. Off because such a launcher can never start a job. Pass it on every
  // spare or replacement. See journal/bugs/replacements-start-a-second-job.md.
  bool replacement = false;
  // These five are for --hosts. By hand, a replacement counts as the first restart.
  uint64_t ticket = 0;          // See ticket.hpp.
  bool has_spares = false;      // The job has.
  bool stands_in = false;       // For a founder that may yet come.
  uint32_t earlier_starts = 0;  // The most that a rank of this place has had, on other machines.
  // The founder for which it stands in may get the place first, and start ranks.
  bool founder_may_run = false;
  Binding binding = Binding::kShare;
  Labels labels = Labels::kOthers;
  // How long the job's processes get to end after a signal or after the last rank, or to be resumed
  // when only stopped ranks are left.
  Duration grace = std::chrono::seconds(10);
};

}  // namespace lc::launch
