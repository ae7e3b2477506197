#pragma once

// Threads that run the same numbered tasks round after round, tens of thousands of times a second.
//
// Each thread starts with a share of its own, whose data is still in its cache, and then takes what
// is left of the others'. A round ends when its tasks have, not when every thread has looked in, so
// on a busy machine a thread without a core holds nobody up unless it has begun a task.

#include <atomic>
#include <exception>
#include <functional>
#include <span>
#include <thread>
#include <vector>

#include "base/types.hpp"

namespace lc::sim {

class ThreadPool {
 public:
  // The caller's thread is one of `threads`, and its share is task 0 alone.
  ThreadPool(uint32_t threads, uint32_t tasks, std::function<void(uint32_t task)> run_task);
  ~ThreadPool();

  // Throws what the first of `tasks` threw, if any did.
  void run(std::span<const uint32_t> tasks);

 private:
  struct alignas(kCacheLineBytes) Task {
    std::atomic<bool> due = false;
    std::exception_ptr error;
  };

  void serve(uint32_t thread);
  void work(uint32_t thread);
  void try_task(uint32_t number);

  uint32_t thread_count_;
  std::function<void(uint32_t)> run_task_;
  std::vector<Task> tasks_;
  alignas(kCacheLineBytes) std::atomic<uint32_t> round_ = 0;
  std::atomic<bool> stopping_ = false;
  alignas(kCacheLineBytes) std::atomic<uint32_t> unfinished_ = 0;
  std::vector<std::jthread> threads_;
};

// How many threads could start now without taking a core from another.
uint32_t idle_cores();

}  // namespace lc::sim
