#pragma once

// Notices when the machine does not run: a thread asks to be woken every two milliseconds, and
// notes each time that it is woken late. Where it may, it outranks all other threads. Elsewhere an
// oversubscribed core looks like a frozen one.

#include <thread>
#include <vector>

#include "base/types.hpp"

namespace lc::calibrate {

// Something that a node waited for too long. All are doubles, to be gathered.
struct Delay {
  double node;
  double peer;  // The node itself, for a freeze.
  double start_ns;
  double length_ns;

  double end_ns() const { return start_ns + length_ns; }
};

class FreezeWatch {
 public:
  FreezeWatch(NodeId node, int cpu);

  // The freezes from `origin` on, and timed from then.
  std::vector<Delay> stop(Time origin);

 private:
  std::vector<Delay> freezes_;
  std::jthread thread_;
};

}  // namespace lc::calibrate
