#pragma once

// Simulated time, and processes that can be paused or ended, also in the middle of a step.
//
// To stop a process inside a step, the rest of the world is run from within that step, until the
// process is resumed. Its code then carries on with whatever it had read before, as real code
// would.

#include <functional>

#include "base/types.hpp"

namespace lc::faultsim {

class Scheduler {
 public:
  using Action = std::function<void()>;

  explicit Scheduler(uint32_t processes) : processes_(processes), alive_(processes) {}

  Time now() const { return now_; }
  void at(Time when, Action action);
  // Waits while the process is paused, and is dropped if it has ended.
  void at(Time when, Rank process, Action action);
  // Until all processes have ended, or `limit`.
  void run(Time limit);
  // What still executes then is the tail of a step of a process that has ended.
  bool over() const { return over_; }

  bool ended(Rank process) const { return processes_[process].paused_until == kNever; }
  bool stopped(Rank process) const { return processes_[process].paused_until > now_; }
  void pause(Rank process, Time until);
  void end(Rank process);

  // Calls `strike` at the process's `points`-th next point. One trap at a time: returns false if
  // there is another.
  bool set_trap(Rank process, uint32_t points, Action strike);
  // Calls the trap's `strike` now, if it is still waiting.
  void spring_trap();
  // Marks a place inside a step at which the process may be stopped.
  void point(Rank process);
  bool stopped_inside_a_step() const { return stopped_inside_; }

 private:
  static constexpr Rank kWorld = ~Rank{0};

  struct Event {
    Time at;
    uint64_t order;
    Rank process;
    Action action;

    bool operator>(const Event& other) const {
      return std::tie(at, order) > std::tie(other.at, other.order);
    }
  };
  struct Process {
    Time paused_until{0};
  };
  struct Trap {
    Rank process = kWorld;
    uint32_t points = 0;
    Action strike;
  };

  void run_until(const std::function<Time()>& end);

  std::vector<Process> processes_;
  uint32_t alive_;
  std::vector<Event> events_;  // A heap.
  uint64_t next_order_ = 0;
  Time now_{0};
  Time limit_{0};
  Trap trap_;
  bool inside_ = false;
  bool stopped_inside_ = false;
  bool over_ = false;
};

}  // namespace lc::faultsim
