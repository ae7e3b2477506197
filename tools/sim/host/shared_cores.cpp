#include "sim/host/shared_cores.hpp"

#include "base/hash.hpp"

namespace lc::sim {
namespace {

// Assumed: against an ordinary thread, what Linux gives one at nice -10.
constexpr double kStackWeight = 9;
// A thread's share may grow at any moment, so its work can be seen to end this much too late.
constexpr double kLongestOversightNs = 50'000;

// Shifted each time round, or the slowest nodes would make up one column of the grid.
double figure_of(NodeId node, const std::vector<double>& figures, double otherwise) {
  return figures.empty() ? otherwise : figures[(node + node / figures.size()) % figures.size()];
}

}  // namespace

SharedCores::SharedCores(const HostFigures& host, NodeId node, uint64_t seed, Stalls stalls)
    : cores_(host.cores), stalls_(stalls) {
  if (!host.stack) return;
  const StackFigures& stack = *host.stack;
  slowdown_ = figure_of(node, stack.slowdowns, 1);
  stack_width_ = std::min<double>(stack.cores, cores_);
  if (stack.quota_period == Duration::zero()) return;
  hypervisor_share_ = figure_of(node, stack.hypervisor_shares, 0);
  quota_.emplace(stack.quota_period, stack.quota_period * cores_,
                 Duration(mix(seed, node) >> 1) % stack.quota_period);
}

SharedCores::Claim SharedCores::enter(Time now, Thread thread, Duration work) {
  advance_to(now);
  if (thread == Thread::kOrdinary) {
    ++threads_;
    return {thread, thread_served_ns_ + work.count()};
  }
  stack_busy_ = true;
  return {thread, stack_served_ns_ + work.count()};
}

void SharedCores::leave(Time now, Thread thread) {
  advance_to(now);
  if (thread == Thread::kOrdinary) --threads_;
  if (thread == Thread::kStack) stack_busy_ = false;
}

Time SharedCores::next_look(Time now, const Claim& claim) {
  advance_to(now);
  const bool is_stack = claim.thread == Thread::kStack;
  const double left_ns = claim.done_at_ns - (is_stack ? stack_served_ns_ : thread_served_ns_);
  if (left_ns < 1) return resume(now);
  const double share = is_stack ? stack_cores() : thread_share();
  const double longest_ns = std::max(left_ns, kLongestOversightNs);
  const double wait_ns = left_ns < share * longest_ns ? left_ns / share : longest_ns;
  return resume(now) + Duration(std::max<int64_t>(1, wait_ns));
}

void SharedCores::spin_until(Time now, Time end) {
  advance_to(now);
  spinning_until_ = std::max(spinning_until_, end);
}

double SharedCores::stack_cores() const {
  if (!stack_busy_) return 0;
  const double weight = kStackWeight * stack_width_;
  return std::min(stack_width_,
                  std::max(cores_ * weight / (weight + threads_), 1.0 * cores_ - threads_));
}

double SharedCores::thread_share() const {
  return threads_ == 0 ? 0 : std::min(1.0, (cores_ - stack_cores()) / threads_);
}

Time SharedCores::resume(Time time) const {
  return stalls_.resume(quota_ ? quota_->resume(time) : time);
}

// In stretches within which nothing changes.
void SharedCores::advance_to(Time now) {
  const double share = thread_share();
  const double working = stack_cores() + threads_ * share;
  while (clock_ < now) {
    const Time start = resume(clock_);
    const bool spins = start < spinning_until_;
    if (start >= now || (working == 0 && !spins)) break;
    clock_ = std::min({now, stalls_.next_slot(start), spins ? spinning_until_ : kNever});
    if (quota_) {
      const double running = std::min<double>(cores_, working + spins);
      clock_ = quota_->charge(start, clock_, running + hypervisor_share_ * stack_cores());
    }
    thread_served_ns_ += share * (clock_ - start).count();
    stack_served_ns_ += stack_cores() * (clock_ - start).count();
  }
  clock_ = now;
}

}  // namespace lc::sim
