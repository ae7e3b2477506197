#include "sim/shared_cores.hpp"

#include "base/hash.hpp"

namespace lc::sim {

SharedCores::SharedCores(const HostFigures& host, NodeId node, uint64_t seed)
    : booked_until_(host.cores) {
  const StackFigures& stack = *host.stack;
  if (const size_t count = stack.slowdowns.size(); count > 0) {
    // Shifted each time round, or the slowest would make up one column of the grid.
    slowdown_ = stack.slowdowns[(node + node / count) % count];
  }
  if (stack.quota_period == Duration::zero()) return;
  stack_weight_ += stack.hypervisor_share / slowdown_;  // The hypervisor's cores are others.
  quota_.emplace(stack.quota_period, stack.quota_period * host.cores,
                 Duration(mix(seed, node) >> 1) % stack.quota_period);
}

Time SharedCores::run(Time start, Duration work, double weight) {
  Time& booked = *std::ranges::min_element(booked_until_);
  start = std::max(start, booked);
  work = scaled(work, slowdown_);
  if (!quota_) return booked = start + work;
  quota_->spin(booked, std::min(start, spinning_until_));
  return booked = quota_->run(start, work, weight);
}

}  // namespace lc::sim
