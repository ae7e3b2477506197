#include "runtime/watchdog_priority.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>

#include "base/clock.hpp"
#include "base/out_of_memory.hpp"
#include "net/poller.hpp"

namespace lc::runtime {

namespace {

constexpr Duration kFollowPeriod = std::chrono::milliseconds(50);
constexpr Duration kStarvedAfter = std::chrono::milliseconds(200);
// A watchdog that has nothing due may still be needed.
constexpr Duration kLongestAlarm = std::chrono::seconds(10);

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

int priority_of(pid_t thread) {
  sched_param param{};
  return ::sched_getparam(thread, &param) == 0 ? param.sched_priority : 0;
}

// Of the threads that the caller outranks. It takes no lock.
int highest_priority_below_own(pid_t except) {
  const int own = priority_of(0);
  const Fd threads(::open("/proc/self/task", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  int highest = 0;
  visit_numbers_in(threads.get(), [&](pid_t thread) {
    const int priority = priority_of(thread);
    if (thread != except && priority < own) highest = std::max(highest, priority);
  });
  return highest;
}

}  // namespace

WatchdogPriority::~WatchdogPriority() {
  if (!lifter_.joinable()) return;
  stopping_ = true;
  set_alarm(Duration(1));
  lifter_.join();
}

void WatchdogPriority::take() {
  watchdog_thread_ = own_thread_id();
  // Or a round could wait for a turn of every rank on the core. A much greater weight does harm:
  // where threads are scheduled in groups, it takes the group's share from the rank's own thread.
  prefer_short_time_slices();
  const bool privileged = ::setpriority(PRIO_PROCESS, watchdog_thread_,
                                        ::getpriority(PRIO_PROCESS, watchdog_thread_) - 1) == 0;
  const bool may_turn_real_time = privileged || limit_allows_real_time();
  // Not even the lifter outranks a rank that takes the top priority.
  if (may_turn_real_time && has_one_core()) allow_any_core(watchdog_thread_);
  if (may_turn_real_time) alarm_ = Fd(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
  const Time now = monotonic_now();
  prepare_to_sleep(now, now);
  if (alarm_) if_memory_allows([&] { lifter_.start("lc-lifter", [this] { run_lifter(); }); });
}

void WatchdogPriority::prepare_to_sleep(Time now, Time until) {
  const Duration sleep = std::clamp(until - now, Duration(0), kLongestAlarm);
  due_at_ = now + sleep;
  if (alarm_) set_alarm(sleep + kFollowPeriod);
  if (now < next_look_) return;
  next_look_ = now + kFollowPeriod;
  follow_rank();
}

void WatchdogPriority::follow_rank() {
  if (const int priority = priority_of(rank_thread_); priority > 0) lift(priority);
}

void WatchdogPriority::set_alarm(Duration after) const {
  const itimerspec times{net::to_timespec(kFollowPeriod), net::to_timespec(after)};
  ::timerfd_settime(alarm_.get(), 0, &times, nullptr);
}

void WatchdogPriority::lift(int priority) {
  if (priority <= followed_) return;
  const sched_param above{priority + 1};
  if (::sched_setscheduler(watchdog_thread_, SCHED_FIFO | SCHED_RESET_ON_FORK, &above) != 0)
    allow_any_core(watchdog_thread_);
  followed_ = priority;
}

void WatchdogPriority::run_lifter() {
  if (!take_highest_priority()) return;
  uint64_t rings = 0;
  while ((::read(alarm_.get(), &rings, sizeof rings) > 0 || errno == EINTR) && !stopping_) {
    follow_rank();
    if (monotonic_now() - due_at_.load() > kStarvedAfter)
      lift(highest_priority_below_own(watchdog_thread_));
  }
}

}  // namespace lc::runtime
