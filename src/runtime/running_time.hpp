#pragma once

#include <algorithm>
#include <atomic>

#include "protocol/recovery/timing.hpp"

namespace lc::runtime {

// The clock of LATECOMER_DEADLINE, which stands still while this process is paused. The watchdog's
// thread winds it, since a waiter that seldom looks cannot tell its own absence from a pause. Any
// thread may read it.
class RunningTime {
 public:
  RunningTime(const protocol::recovery::Timing& timing, Time real)
      : clock_(timing.longest_gap, timing.heartbeat, real), longest_gap_(timing.longest_gap) {
    wind(real, false);
  }

  // The time since the last call is left out if the process was `held_up` by the library itself.
  void wind(Time real, bool held_up) {
    const Time before = clock_.now();
    clock_.set(real);
    if (!held_up) ran_ = ran_.load() + (clock_.now() - before);
    behind_ = real - ran_.load();
  }

  // The bounds are for a reader that resumes before the watchdog, or took `real` before the pause.
  Time at(Time real) const {
    const Time ran = ran_.load();
    return std::clamp(real - behind_.load(), ran, ran + longest_gap_);
  }

 private:
  protocol::recovery::RunningClock clock_;
  const Duration longest_gap_;
  std::atomic<Time> ran_{};  // When it was last wound.
  std::atomic<Duration> behind_{};
};

}  // namespace lc::runtime
