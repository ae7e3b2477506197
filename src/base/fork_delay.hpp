#pragma once

#include <unistd.h>

#include <atomic>
#include <chrono>

namespace lc {

// Held while a descriptor is opened or closed together with the note that it is ours. A fork copies
// the descriptors first and the memory later, so a child could otherwise get one without the other.
// Both sides wait only for a while, since a signal's or a fork's handler may need the other.
class ForkDelay {
 public:
  ForkDelay() {
    ++holders;
    if (forks <= 0) return;
    const Clock::time_point limit = forks_expected_by.load();
    for (; forks > 0 && Clock::now() < limit; ++holders) {
      --holders;
      ::usleep(kLookEveryUs);
    }
  }
  ForkDelay(const ForkDelay&) = delete;
  ~ForkDelay() { --holders; }

  static void before_fork() {
    const Clock::time_point start = Clock::now();
    forks_expected_by = start + kLongestFork;
    ++forks;
    while (holders > 0 && Clock::now() < start + kLongestDelay) ::usleep(kLookEveryUs);
  }
  static void in_parent() { --forks; }
  static void in_child() { forks = holders = 0; }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr auto kLongestDelay = std::chrono::milliseconds(500);
  // The watchdog opens files too, and must not fall silent.
  static constexpr auto kLongestFork = std::chrono::milliseconds(100);
  static constexpr useconds_t kLookEveryUs = 50;

  static inline std::atomic<int> holders = 0;
  static inline std::atomic<int> forks = 0;
  static inline std::atomic<Clock::time_point> forks_expected_by{};
};

}  // namespace lc
