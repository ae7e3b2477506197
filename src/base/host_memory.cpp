#include "base/host_memory.hpp"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <utility>

#include "base/error.hpp"
#include "base/hash.hpp"

namespace lc {

namespace {

std::array<std::atomic<uintptr_t>, 1024> lately_passed;

// The kernel reads the signal mask before it finds that there is no such operation.
bool is_readable(uintptr_t address) {
  constexpr int kNoOperation = -1;
  constexpr uintptr_t kMaskBytes = 8;
  const int callers_errno = errno;
  ::syscall(SYS_rt_sigprocmask, kNoOperation, address & ~(kMaskBytes - 1), nullptr, kMaskBytes);
  return std::exchange(errno, callers_errno) != EFAULT;
}

}  // namespace

void require_host_memory(const void* address, const char* what) {
  const auto number = reinterpret_cast<uintptr_t>(address);
  std::atomic<uintptr_t>& passed = lately_passed[mix(number) % lately_passed.size()];
  if (passed.load(std::memory_order_relaxed) == number) return;
  if (!is_readable(number)) {
    throw Error(LC_ERR_ARGUMENT,
                fmt::format("{} at {} is not in the host's memory; if it is on a GPU, copy it to "
                            "the host first, or keep this call from Latecomer",
                            what, address));
  }
  passed.store(number, std::memory_order_relaxed);
}

}  // namespace lc
