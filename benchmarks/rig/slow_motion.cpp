// To measure what one node pays, it is given cores of its own, and its many peers share a few more.
// They are then far slower than a fast fabric's nodes, and the library would act as it does on a
// slow network: it would pack, sleep, and take its peers for late. So the clock that it reads runs
// slowly too. These functions take the place of the C library's.

#include <dlfcn.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdarg>
#include <cstring>
#include <ctime>

#include "rig/setup.hpp"

namespace {

using lc::rig::setup;

constexpr int64_t kNsPerSecond = 1'000'000'000;

timespec scaled(timespec time, double factor) {
  constexpr double kLatestNs = 9e18;
  const auto ns =
      static_cast<int64_t>(std::min(kLatestNs, factor * (1e9 * time.tv_sec + time.tv_nsec)));
  return {ns / kNsPerSecond, ns % kNsPerSecond};
}

template <typename Function>
Function* original(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

// A sleep for a length of time then ends too early, which is harmless.
int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto read = original<int(clockid_t, timespec*)>("clock_gettime");
  static const double speed = 1 / setup().slowdown;
  const int status = read(clock, time);
  if (clock == CLOCK_MONOTONIC && speed != 1) *time = scaled(*time, speed);
  return status;
}

// A sleep until a time of the slow clock would end at once, and its thread would spin. For the
// lifter (runtime/watchdog_priority.hpp) that is at the top real-time priority, on any core.
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* until) {
  static const auto wait =
      original<int(pthread_cond_t*, pthread_mutex_t*, clockid_t, const timespec*)>(
          "pthread_cond_clockwait");
  const timespec real = clock == CLOCK_MONOTONIC ? scaled(*until, setup().slowdown) : *until;
  return wait(condition, mutex, clock, &real);
}

// Likewise for a future. And the progress thread must not wake early, or it would disturb the
// caches far more often than it does.
long syscall(long number, ...) noexcept {
  static const auto call = original<long(long, ...)>("syscall");
  std::array<long, 6> words{};
  va_list arguments;
  va_start(arguments, number);
  for (long& word : words) word = va_arg(arguments, long);
  va_end(arguments);
  timespec timeout{};
  const int command = static_cast<int>(words[1]) & ~FUTEX_PRIVATE_FLAG;
  if (number == SYS_futex && (command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET) &&
      words[3] != 0) {
    timeout = scaled(*reinterpret_cast<const timespec*>(words[3]), setup().slowdown);
    words[3] = reinterpret_cast<long>(&timeout);
  }
  return call(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}

// A peer's brief spin would now last for milliseconds.
int sched_yield() noexcept {
  const bool is_peer = setup().in_slow_motion() && setup().card_cores.empty();
  return is_peer ? ::usleep(500) : static_cast<int>(::syscall(SYS_sched_yield));
}

// The library shares a machine's cores among all the ranks that have its name.
int uname(utsname* names) noexcept {
  const auto status = static_cast<int>(::syscall(SYS_uname, names));
  if (!setup().host.empty())
    std::strncpy(names->nodename, setup().host.c_str(), sizeof names->nodename - 1);
  return status;
}
}
#pragma GCC visibility pop
