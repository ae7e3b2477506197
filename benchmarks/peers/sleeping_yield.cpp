// Preloaded under an Open MPI that yields while it waits, this makes it sleep instead, so that a
// waiting rank leaves its core to the kernel's network stack. It shows how much of a gain over Open
// MPI is only that.

#include <sched.h>

#include <ctime>

extern "C" [[gnu::visibility("default")]] int sched_yield() noexcept {
  constexpr timespec kNap{.tv_nsec = 50'000};
  ::nanosleep(&kNap, nullptr);
  return 0;
}
