#include "sim/clock/thread_pool.hpp"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "base/clock.hpp"
#include "sim/footprint.hpp"

namespace lc::sim {
namespace {

// About the longest round. Waking a sleeper would add a third to the usual one.
constexpr Duration kSpin = std::chrono::microseconds(500);
// A thread's own heap, which glibc keeps below 64 MiB.
constexpr uint64_t kThreadHeapBytes = 60 * kMiB;

// Returns the new value.
uint32_t await_change(const std::atomic<uint32_t>& word, uint32_t old) {
  const Time limit = monotonic_now() + kSpin;
  while (word.load() == old && monotonic_now() < limit) ::sched_yield();
  word.wait(old);
  return word.load();
}

}  // namespace

ThreadPool::ThreadPool(uint32_t threads, uint32_t tasks, std::function<void(uint32_t)> run_task)
    : thread_count_(threads), run_task_(std::move(run_task)), tasks_(tasks) {
  try {
    while (threads_.size() + 1 < threads)
      threads_.emplace_back([this, thread = threads_.size() + 1] { serve(thread); });
  } catch (const std::system_error&) {
    // The threads that did start take over the others' shares.
  }
}

ThreadPool::~ThreadPool() {
  stopping_ = true;
  ++round_;
  round_.notify_all();
}

void ThreadPool::run(std::span<const uint32_t> tasks) {
  unfinished_ = tasks.size();
  for (const uint32_t number : tasks) tasks_[number].due.store(true, std::memory_order_release);
  ++round_;
  round_.notify_all();
  work(0);
  for (uint32_t left = unfinished_; left > 0;) left = await_change(unfinished_, left);
  for (const uint32_t number : tasks) {
    if (tasks_[number].error) std::rethrow_exception(std::exchange(tasks_[number].error, nullptr));
  }
}

void ThreadPool::serve(uint32_t thread) {
  advise_huge_pages(kThreadHeapBytes);
  for (uint32_t round = 0; round = await_change(round_, round), !stopping_;) work(thread);
}

// Others' shares are taken from the far end, so that a task seldom changes hands.
void ThreadPool::work(uint32_t thread) {
  const uint32_t count = tasks_.size();
  const auto start_of = [&](uint32_t some) {
    return some == 0 ? 0 : 1 + (some - 1) * (count - 1) / std::max(1U, thread_count_ - 1);
  };
  const uint32_t first = start_of(thread);
  for (uint32_t number = first; number < start_of(thread + 1); ++number) try_task(number);
  for (uint32_t back = 1; back <= count; ++back) try_task((first + count - back) % count);
}

void ThreadPool::try_task(uint32_t number) {
  Task& task = tasks_[number];
  if (!task.due.load(std::memory_order_relaxed) || !task.due.exchange(false)) return;
  try {
    run_task_(number);
  } catch (...) {
    task.error = std::current_exception();
  }
  if (--unfinished_ == 0) unfinished_.notify_one();
}

uint32_t idle_cores() {
  cpu_set_t allowed{};
  const int64_t all = std::thread::hardware_concurrency();
  const int64_t ours =
      ::sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : all;
  double average = 0;
  int64_t running = 1;  // This one included.
  std::ifstream("/proc/loadavg") >> average >> average >> average >> running;
  return std::max<int64_t>(1, std::min(ours, all - running + 1));
}

}  // namespace lc::sim
