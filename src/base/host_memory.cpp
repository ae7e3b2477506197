#include "base/host_memory.hpp"

#include <fmt/format.h>
#include <pthread.h>
#include <sys/auxv.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/error.hpp"
#include "base/types.hpp"

namespace lc {

namespace {

struct Addresses {
  uintptr_t first = 0;
  uintptr_t end = 0;

  bool contain(uintptr_t address) const { return first <= address && address < end; }
};

// Without a limit on the stack, the first thread's is said to reach down to the next mapping. But
// the kernel keeps new mappings only out of the top.
Addresses stack_of_thread() {
  constexpr size_t kMostBytes = 64 * kMiB;
  pthread_attr_t attributes{};
  if (::pthread_getattr_np(::pthread_self(), &attributes) != 0) return {};
  void* lowest = nullptr;
  size_t bytes = 0;
  ::pthread_attr_getstack(&attributes, &lowest, &bytes);
  ::pthread_attr_destroy(&attributes);
  const uintptr_t end = reinterpret_cast<uintptr_t>(lowest) + bytes;
  return {end - std::min(bytes, kMostBytes), end};
}

const Addresses& own_stack() {
  thread_local const Addresses stack = stack_of_thread();
  return stack;
}

// The heap follows the program, unless that has no loader or was started as the loader's argument.
// The C library knows the heap's end without a system call.
Addresses program_and_heap() {
  static const uintptr_t first = ::getauxval(AT_BASE) != 0 ? ::getauxval(AT_PHDR) : UINTPTR_MAX;
  return {first, reinterpret_cast<uintptr_t>(::sbrk(0))};
}

// The kernel reads the signal mask before it finds that there is no such operation.
bool is_readable(uintptr_t address) {
  constexpr int kNoOperation = -1;
  constexpr uintptr_t kMaskBytes = 8;
  const int callers_errno = errno;
  ::syscall(SYS_rt_sigprocmask, kNoOperation, address & ~(kMaskBytes - 1), nullptr, kMaskBytes);
  return std::exchange(errno, callers_errno) != EFAULT;
}

}  // namespace

size_t stack_bytes_above(const void* frame) {
  const auto number = reinterpret_cast<uintptr_t>(frame);
  return own_stack().contain(number) ? own_stack().end - number : 0;
}

void require_host_memory(const void* address, const char* what) {
  const auto number = reinterpret_cast<uintptr_t>(address);
  if (own_stack().contain(number) || program_and_heap().contain(number) || is_readable(number))
    return;
  throw Error(LC_ERR_ARGUMENT,
              fmt::format("{} at {} is not in the host's memory; if it is on a GPU, copy it to "
                          "the host first, or keep this call from Latecomer",
                          what, address));
}

}  // namespace lc
