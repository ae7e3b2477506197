#include "base/loader_walks.hpp"

#include <pthread.h>

#include <atomic>
#include <chrono>
#include <memory>
#include <new>
#include <thread>

namespace lc {

namespace {

constexpr auto kLongestWait = std::chrono::milliseconds(500);
constexpr auto kLookEvery = std::chrono::microseconds(100);

// Recursive, because a signal handler may fork.
constinit std::recursive_mutex mutex;

// A wait for it has run out, since the latest fork began.
constinit std::atomic<bool> is_stuck = false;

void before_fork() {
  is_stuck = false;
  lock_for_walk().release();
}

// POSIX leaves a recursive mutex alone if the caller does not hold it.
void in_parent() { ::pthread_mutex_unlock(mutex.native_handle()); }

// Its owner has another thread id here.
void in_child() { std::construct_at(&mutex); }

}  // namespace

std::unique_lock<std::recursive_mutex> try_lock_for_walk() {
  [[maybe_unused]] static const bool follows_forks = [] {
    if (::pthread_atfork(before_fork, in_parent, in_child) != 0) throw std::bad_alloc();
    return true;
  }();
  return {mutex, std::try_to_lock};
}

// A walk of ours may wait behind one of the program's, and that for a thread which forks. Or a
// later handler of a fork may wait for a thread that walks.
std::unique_lock<std::recursive_mutex> lock_for_walk() {
  std::unique_lock lock = try_lock_for_walk();
  if (lock) return lock;
  const auto limit = std::chrono::steady_clock::now() + kLongestWait;
  while (!is_stuck && !lock.try_lock()) {
    std::this_thread::sleep_for(kLookEvery);
    if (std::chrono::steady_clock::now() > limit) is_stuck = true;
  }
  return lock;
}

}  // namespace lc
