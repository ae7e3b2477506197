#pragma once

// The cores of a node whose network stack runs on them too (stack.hpp). Its threads are always
// competing, so they *take turns*: each has one piece of work at a time, which waits for the core
// that is free first. Nodes may differ in speed, and may be under a quota.

#include "sim/quota.hpp"

namespace lc::sim {

class SharedCores {
 public:
  SharedCores(const HostFigures& host, NodeId node, uint64_t seed);

  // These return when the work ends.
  Time take(Time start, Duration work) { return run(start, work, 1); }
  Time take_for_stack(Time start, Duration work) { return run(start, work, stack_weight_); }

  // A thread polls until then. It gives way to any other, but uses up the quota.
  void spin_until(Time end) { spinning_until_ = std::max(spinning_until_, end); }

 private:
  Time run(Time start, Duration work, double weight);

  std::vector<Time> booked_until_;  // By core.
  Time spinning_until_{0};
  double slowdown_ = 1;
  double stack_weight_ = 1;
  std::optional<Quota> quota_;
};

}  // namespace lc::sim
