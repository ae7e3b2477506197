#include "base/loader_walks.hpp"

#include <pthread.h>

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

// Our walk may be waiting behind one of the program's, and that for the thread which forks.
void before_fork() {
  const auto limit = std::chrono::steady_clock::now() + kLongestWait;
  while (!mutex.try_lock() && std::chrono::steady_clock::now() < limit)
    std::this_thread::sleep_for(kLookEvery);
}

// POSIX leaves a recursive mutex alone if the caller does not hold it.
void in_parent() { ::pthread_mutex_unlock(mutex.native_handle()); }

// Its owner has another thread id here.
void in_child() { std::construct_at(&mutex); }

}  // namespace

std::unique_lock<std::recursive_mutex> lock_for_walk() {
  [[maybe_unused]] static const bool follows_forks = [] {
    if (::pthread_atfork(before_fork, in_parent, in_child) != 0) throw std::bad_alloc();
    return true;
  }();
  return {mutex, std::try_to_lock};
}

}  // namespace lc
