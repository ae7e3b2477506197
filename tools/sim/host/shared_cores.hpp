#pragma once

// The cores of a node on which threads compete all the time, because there are more ranks than
// cores or the network stack runs on them too (stack.hpp). This is *processor sharing*: the stack
// has a high priority, and the other threads that have work get equal shares of the rest. Nobody
// gets anything while the machine is stalled or has spent its quota.
//
// Since shares are equal, one counter says how much each thread has been served, and a piece of
// work is done when the counter has grown by its length. When that will be depends on what else
// starts meanwhile, so the caller asks again at the time that it is told.

#include <optional>

#include "sim/host/quota.hpp"
#include "sim/host/stalls.hpp"

namespace lc::sim {

class SharedCores {
 public:
  enum class Thread : uint8_t { kOrdinary, kStack };
  struct Claim {
    Thread thread;
    double done_at_ns;  // Of its thread's counter.
  };

  SharedCores(const HostFigures& host, NodeId node, uint64_t seed, Stalls stalls);

  // How much longer than on the typical node work takes here.
  double slowdown() const { return slowdown_; }
  // How many cores would be at work with one more thread.
  uint32_t cores_with_one_more() const { return std::min(threads_ + stack_busy_ + 1, cores_); }

  // The thread wants a core from now until it leaves. The stack has one claim at a time.
  Claim enter(Time now, Thread thread, Duration work);
  void leave(Time now, Thread thread);
  // `now` if the work is done, and otherwise when to ask again.
  Time next_look(Time now, const Claim& claim);

  // A thread polls until `end`. It gives way to any other, but uses up the quota.
  void spin_until(Time now, Time end);

 private:
  double stack_cores() const;
  double thread_share() const;
  Time resume(Time time) const;
  void advance_to(Time now);

  uint32_t cores_;
  Stalls stalls_;
  std::optional<Quota> quota_;
  double slowdown_ = 1;
  double stack_width_ = 1;
  double hypervisor_share_ = 0;

  Time clock_{0};
  Time spinning_until_{0};
  uint32_t threads_ = 0;
  bool stack_busy_ = false;
  double thread_served_ns_ = 0;
  double stack_served_ns_ = 0;
};

}  // namespace lc::sim
