#include "shm/bell.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

namespace lc::node {

void Bell::ring(int sleepers_to_wake) {
  if (sleepers_to_wake <= 0 || sleepers_.load() == 0) return;
  rings_.fetch_add(1);
  ::syscall(SYS_futex, &rings_, FUTEX_WAKE, sleepers_to_wake, nullptr, nullptr, 0);
}

void Bell::sleep(uint32_t rings_seen, Duration timeout) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec limit{seconds.count(), (timeout - seconds).count()};
  ::syscall(SYS_futex, &rings_, FUTEX_WAIT, rings_seen, &limit, nullptr, 0);
}

}  // namespace lc::node
