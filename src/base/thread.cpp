#include "base/thread.hpp"

#include <fmt/format.h>
#include <link.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cfenv>
#include <csignal>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "base/loader_walks.hpp"
#include "base/types.hpp"

namespace lc {

namespace {

constexpr size_t kStackBytes = 8 * kMiB;
constexpr uint64_t kShortestSliceNs = 100'000;

// The kernel's sched_attr, which the C library does not declare.
struct SchedulingAttributes {
  uint32_t size;
  uint32_t policy;
  uint64_t flags;
  int32_t nice;
  uint32_t priority;
  uint64_t runtime_ns;
  uint64_t deadline_ns;
  uint64_t period_ns;
};

// The C library takes every thread's copy of these variables out of its stack. OpenMP's
// threadprivate arrays are among them. Libraries that were opened later need none, but count too.
// It aligns their offset, their total, its own part and their place in the stack.
size_t thread_local_bytes() {
  const auto add = [](dl_phdr_info* object, size_t, void* total) {
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type == PT_TLS)
        *static_cast<size_t*>(total) += segment.p_memsz + 4 * segment.p_align;
    }
    return 0;
  };
  size_t total = 0;
  const auto lock = lock_for_walk();
  ::dl_iterate_phdr(add, &total);
  return total;
}

}  // namespace

void BackgroundThread::start(const char* name, std::function<void()> body) {
  body_ = std::move(body);
  const auto run = [](void* argument) -> void* {
    auto* self = static_cast<BackgroundThread*>(argument);
    // A thread inherits the program's rounding, but all nodes must plan alike.
    std::fesetenv(FE_DFL_ENV);  // NOLINT(performance-no-int-to-ptr)
    self->body_();
    return nullptr;
  };
  const size_t stack_bytes = kStackBytes + thread_local_bytes();
  sigset_t all{};
  sigset_t before{};
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  pthread_attr_t attributes{};
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, stack_bytes);
  pthread_t thread{};
  const int code = pthread_create(&thread, &attributes, run, this);
  pthread_attr_destroy(&attributes);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);

  if (code != 0) {
    const std::string action =
        fmt::format("start the thread {} (see ulimit -u){}", name, mention_address_space_limit());
    errno = code;
    throw_errno(LC_ERR_RESOURCE, action);
  }
  pthread_setname_np(thread, name);
  thread_ = thread;
}

void prefer_short_time_slices() {
  SchedulingAttributes attributes{};
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  if (attributes.policy != SCHED_OTHER) return;
  attributes.runtime_ns = kShortestSliceNs;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace lc
