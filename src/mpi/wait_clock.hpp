#pragma once

// How long one thread has waited in MPI's own calls, which the library must not take for lateness.
//
// Timing a call costs about 40 ns. That is nothing to a halo exchange, but a fifth of a ping-pong
// within a node. So the clock rests for a while whenever calls have come so thickly that timing
// them would cost over 1% of the time.

#include <atomic>
#include <ctime>
#include <utility>

#include "base/clock.hpp"

namespace lc::mpi {

// While it lives, `latecomer status` shows this rank as waiting. The coarse clock costs 3 ns.
class ShownWait {
 public:
  static inline std::atomic<int64_t*> word = nullptr;  // From lc_mpi_wait_word.

  ShownWait() {
    timespec now{};
    ::clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
    show(now.tv_sec * 1'000'000'000 + now.tv_nsec);
  }
  ShownWait(const ShownWait&) = delete;
  ~ShownWait() { show(0); }

 private:
  static void show(int64_t since_ns) {
    if (int64_t* const place = word.load(std::memory_order_acquire))
      std::atomic_ref(*place).store(since_ns, std::memory_order_relaxed);
  }
};

class WaitClock {
 public:
  template <typename Call>
  int time(Call call) {
    const ShownWait shown;
    if (calls_to_skip_ > 0) {
      --calls_to_skip_;
      return call();
    }
    const Time start = monotonic_now();
    const Duration before = total_;  // MPI may call itself by the names that we define.
    const int code = call();
    add(start, monotonic_now(), before);
    return code;
  }

  // A run of tests that find nothing is a wait too, unless the program works in between.
  void note_test(bool done) {
    if (!done && failed_tests_++ == 0) first_test_ = monotonic_now();
    if (!done || failed_tests_ == 0) return;
    const Duration run = monotonic_now() - first_test_;
    if (run < std::exchange(failed_tests_, 0) * kLongestIdleTest) total_ += run;
  }

  // Since the last time that this was called.
  Duration take() {
    failed_tests_ = 0;
    return std::exchange(total_, {});
  }

 private:
  static constexpr int kCallsInASample = 256;
  static constexpr Duration kShortestSample = std::chrono::milliseconds(1);
  static constexpr int kCallsInARest = 32 * kCallsInASample;
  static constexpr Duration kLongestIdleTest = std::chrono::microseconds(5);

  void add(Time start, Time end, Duration before) {
    total_ = before + (end - start);
    if (sampled_calls_++ == 0) sample_start_ = start;
    if (sampled_calls_ < kCallsInASample) return;
    if (end - sample_start_ < kShortestSample) calls_to_skip_ = kCallsInARest;
    sampled_calls_ = 0;
  }

  Duration total_{0};
  int calls_to_skip_ = 0;
  int sampled_calls_ = 0;
  Time sample_start_{0};
  int64_t failed_tests_ = 0;
  Time first_test_{0};
};

// With the default model, every use would be a function call.
[[gnu::tls_model("initial-exec")]] inline constinit thread_local WaitClock wait_clock;

}  // namespace lc::mpi
