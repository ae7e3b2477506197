#pragma once

// Compute as a fixed amount of work. A wait until a deadline would hide whatever else runs on the
// rank's core meanwhile, such as a library that goes on sending after its call has returned.
//
// The work is to read the clock over and over, and only the time between two readings that follow
// each other closely counts as done. A longer gap means that the core was taken away, by a thread,
// an interrupt or a hypervisor. Unlike a counted loop, this does not drift with the core's speed,
// and unlike the thread's CPU time it sees the network stack, which runs in interrupts.

#include "base/types.hpp"

namespace lc::bench {

class FixedWork {
 public:
  // Finds out how long a reading takes on an undisturbed core.
  FixedWork();

  // Returns when the work ended.
  Time run(Duration amount) const;

 private:
  Duration longest_gap_;
};

}  // namespace lc::bench
