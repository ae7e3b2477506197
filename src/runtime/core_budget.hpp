#pragma once

#include <sched.h>

#include "bootstrap/roster.hpp"

namespace lc::runtime {

// Those that a rank of this machine may run on.
cpu_set_t cpus_of(const bootstrap::BusinessCard& card);

// Whether this machine is oversubscribed: how the job's threads compare with the cores that they
// may use.
struct CoreBudget {
  static CoreBudget of(const bootstrap::Roster& roster);

  bool own_core = true;     // There is a core for each rank...
  bool spare_cores = true;  // ...and one more for each engine's thread.
  int ranks_to_a_core = 1;  // Rounded up.
  // This node's share of the machine's cores: more threads than this cannot work at once.
  int node_cores = 1;
  // All that this node's ranks may run on.
  cpu_set_t node_cpus{};
};

// Decides, for a thread that has found nothing to do, whether to look again or to sleep.
class Spinner {
 public:
  // `own_core` is whether the thread has a core to itself. There it spins for `least_time` even if
  // another program wants that core.
  Spinner(bool own_core, Duration spin_time, Duration least_time = {})
      : own_core_(own_core), spin_time_(spin_time), least_time_(least_time) {}

  void note_progress() { idle_since_ = kNever; }
  // Pauses briefly and returns true, or returns false once it is time to sleep.
  bool spin(Time now);
  // The same without the pause, for a thread that has just yielded.
  bool goes_on(Time now);
  // Whether the thread has had nothing to do for a while, on a core of its own.
  bool has_waited_long(Time now) const;

 private:
  bool own_core_;
  Duration spin_time_;
  Duration least_time_;
  Time idle_since_ = kNever;
};

}  // namespace lc::runtime
