#include "runtime/watchdog_priority.hpp"

#include <sched.h>
#include <sys/resource.h>

#include <cstring>

#include "base/clock.hpp"
#include "base/out_of_memory.hpp"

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
void allow_any_core(pid_t thread) {
  cpu_set_t cpus;
  std::memset(&cpus, 0xFF, sizeof cpus);
  ::sched_setaffinity(thread, sizeof cpus, &cpus);
}

bool take_highest_priority() {
  sched_param wanted{::sched_get_priority_max(SCHED_FIFO)};
  while (wanted.sched_priority > 0 && ::sched_setscheduler(0, SCHED_FIFO, &wanted) != 0)
    --wanted.sched_priority;
  return wanted.sched_priority > 0;
}

}  // namespace

WatchdogPriority::~WatchdogPriority() {
  if (!lifter_.joinable()) return;
  std::unique_lock lock(mutex_);
  stopping_ = true;
  lock.unlock();
  stop_.notify_one();
  lifter_.join();
}

void WatchdogPriority::take() {
  watchdog_thread_ = ::gettid();
  // For an oversubscribed core. Few users may ask for that, and nothing relies on it.
  const bool privileged = ::setpriority(PRIO_PROCESS, watchdog_thread_, PRIO_MIN) == 0;
  const bool may_turn_real_time = privileged || limit_allows_real_time();
  // Not even the lifter outranks a rank that takes the top priority.
  if (may_turn_real_time && has_one_core()) allow_any_core(watchdog_thread_);
  follow_rank(monotonic_now());
  if (may_turn_real_time)
    if_memory_allows([&] { lifter_.start("lc-lifter", [this] { run_lifter(); }); });
}

void WatchdogPriority::follow_rank(Time now) {
  if (now < due_at_) return;
  due_at_ = now + kFollowPeriod;
  lift();
}

void WatchdogPriority::lift() {
  sched_param rank{};
  if (::sched_getparam(rank_thread_, &rank) != 0 || rank.sched_priority <= followed_) return;
  const sched_param above{rank.sched_priority + 1};
  if (::sched_setscheduler(watchdog_thread_, SCHED_FIFO, &above) != 0)
    allow_any_core(watchdog_thread_);
  followed_ = rank.sched_priority;
}

void WatchdogPriority::run_lifter() {
  if (!take_highest_priority()) return;
  std::unique_lock lock(mutex_);
  while (!stop_.wait_for(lock, kFollowPeriod, [this] { return stopping_; })) lift();
}

}  // namespace lc::runtime
