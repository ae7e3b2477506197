// To measure what one node pays, it is given cores of its own, and its many peers share a few more.
// They are then far slower than a fast fabric's nodes, and the library would act as it does on a
// slow network: it would pack, sleep, and take its peers for late. So the clock that it reads runs
// slowly too. These functions take the place of the C library's.

#include <dlfcn.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <cstring>
#include <ctime>

#include "rig/setup.hpp"

namespace {

using lc::rig::setup;

constexpr int64_t kNsPerSecond = 1'000'000'000;

template <typename Function>
Function* original(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

// The library sleeps for lengths of time, and never until a time. So it only wakes too early.
int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto read = original<int(clockid_t, timespec*)>("clock_gettime");
  static const double speed = 1 / setup().slowdown;
  const int status = read(clock, time);
  if (clock != CLOCK_MONOTONIC || speed == 1) return status;
  const auto ns = static_cast<int64_t>(speed * (time->tv_sec * kNsPerSecond + time->tv_nsec));
  *time = {ns / kNsPerSecond, ns % kNsPerSecond};
  return status;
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
