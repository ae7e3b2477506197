#pragma once

// When a node's progress thread would take turns again, after the first rank has been driving. The
// rank's empty turns and the thread's looks at the lease are not played, but worked out afterwards.

#include "engine/driver_lease.hpp"

namespace lc::sim {

class EngineThread {
 public:
  void note_driver_came(Time now) {
    if (resumes_at(now) <= now) next_look_ = now;
    lease_.renew(now);
  }

  void note_driver_left(Time now) {
    while (next_look_ <= now) next_look_ += lease_.time_to_next_look(next_look_);
    lease_.extend(now);
  }

  void hand_back(Time now) {
    lease_.give_back();
    next_look_ = now;
  }

  // While no rank drives. A time that is still to come is only the next at which to ask again.
  Time resumes_at(Time now) {
    while (next_look_ <= now && lease_.is_held(next_look_))
      next_look_ += lease_.time_to_next_look(next_look_);
    return next_look_;
  }

 private:
  engine::DriverLease lease_;
  Time next_look_{0};
};

}  // namespace lc::sim
