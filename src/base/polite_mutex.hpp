#pragma once

// A thread that takes a mutex again at once can keep a sleeping waiter out for seconds. With this
// one, such a thread can stand back between its turns.

#include <atomic>
#include <chrono>
#include <mutex>
#include <thread>

namespace lc {

class PoliteMutex {
 public:
  void lock() {
    if (mutex_.try_lock()) return;
    ++waiters_;
    mutex_.lock();
    --waiters_;
  }
  void unlock() { mutex_.unlock(); }

  // For a thread that does not hold it. It sleeps, since a waiter may need its core.
  void let_waiters_in() const {
    constexpr std::chrono::microseconds kPause{20};
    while (waiters_ > 0) std::this_thread::sleep_for(kPause);
  }

 private:
  std::mutex mutex_;
  std::atomic<int> waiters_ = 0;
};

}  // namespace lc
