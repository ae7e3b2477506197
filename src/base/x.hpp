#pragma once
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>
#include <cstdlib>
#include <string>
#include "base/clock.hpp"
#define X(name) ([] { static const long v = getenv("X_" #name) ? atol(getenv("X_" #name)) : 0; return v; }())
namespace lc {
struct XSpan {
  struct Rec { int64_t start; int32_t ns; int16_t cpu; int16_t kind; };
  explicit XSpan(char k) : kind(k) { if (X(TRACE)) start = monotonic_now().count(); }
  ~XSpan() {
    if (!start) return;
    const int64_t ns = monotonic_now().count() - start;
    if (ns < 3000 || !kind) return;
    static thread_local Rec* at; static thread_local int n;
    if (!at) {
      std::string path = "/dev/shm/xt-tcp/XXXXXX";
      int fd = mkstemp(path.data());
      if (ftruncate(fd, 1 << 21)) return;
      at = (Rec*)mmap(0, 1 << 21, 3, MAP_SHARED | MAP_POPULATE, fd, 0); close(fd);
    }
    if (n < (1 << 17)) at[n++] = {start, int32_t(ns), int16_t(sched_getcpu()), kind};
  }
  char kind; int64_t start = 0;
};
}
