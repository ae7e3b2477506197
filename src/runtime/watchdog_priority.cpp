#include "runtime/watchdog_priority.hpp"

#include <sched.h>
#include <sys/resource.h>

#include <cstring>

#include "base/clock.hpp"

namespace lc::runtime {

namespace {

constexpr Duration kFollowPeriod = std::chrono::milliseconds(50);

bool has_one_core() {
  cpu_set_t cpus{};
  return ::sched_getaffinity(0, sizeof cpus, &cpus) == 0 && CPU_COUNT(&cpus) == 1;
}

bool limit_allows_real_time() {
  rlimit limit{};
  return ::getrlimit(RLIMIT_RTPRIO, &limit) == 0 && limit.rlim_max > 0;
}

// The kernel keeps it within the job's control group.
void allow_any_core() {
  cpu_set_t cpus;
  std::memset(&cpus, 0xFF, sizeof cpus);
  ::sched_setaffinity(0, sizeof cpus, &cpus);
}

}  // namespace

void WatchdogPriority::take() {
  // For an oversubscribed core. Few users may ask for that, and nothing relies on it.
  const bool privileged = ::setpriority(PRIO_PROCESS, ::gettid(), PRIO_MIN) == 0;
  // The rank may turn real-time and keep that core before this thread can follow it.
  if ((privileged || limit_allows_real_time()) && has_one_core()) allow_any_core();
  follow_rank(monotonic_now());
}

void WatchdogPriority::follow_rank(Time now) {
  if (now < due_at_) return;
  due_at_ = now + kFollowPeriod;
  sched_param rank{};
  if (::sched_getparam(rank_thread_, &rank) != 0 || rank.sched_priority <= followed_) return;
  followed_ = rank.sched_priority;
  const sched_param above{followed_ + 1};
  if (::sched_setscheduler(0, SCHED_FIFO, &above) != 0) allow_any_core();
}

}  // namespace lc::runtime
