#include "shm/wait_queue.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

namespace lc::shm {

void WaitQueue::wake(int sleepers_to_wake) {
  if (sleepers_to_wake <= 0 || sleepers_.load() == 0) return;
  wakes_.fetch_add(1);
  ::syscall(SYS_futex, &wakes_, FUTEX_WAKE, sleepers_to_wake, nullptr, nullptr, 0);
}

void WaitQueue::sleep(uint32_t wakes_seen, Duration timeout) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec limit{seconds.count(), (timeout - seconds).count()};
  ::syscall(SYS_futex, &wakes_, FUTEX_WAIT, wakes_seen, &limit, nullptr, 0);
}

}  // namespace lc::shm
