#pragma once

// Keeps the engine's thread asleep while a waiting rank drives the engine, and for a short while
// after, so that a program that goes from call to call never has to wake it.
//
// The thread must look now and then whether the rank is still there, but each look interrupts some
// rank, and so delays the whole job. So the longer the lease has been held without a break, the
// less often it looks.
//
// A thread that watches the network takes a computing rank's core for every early message, and must
// be woken to give up the engine. But it can do nothing for a *brief* call: one that blocks, and
// sends nothing before all the node's ranks are there. So between such calls it only *naps*.

#include <algorithm>
#include <atomic>

#include "base/types.hpp"

namespace lc::engine {

class DriverLease {
 public:
  static constexpr Duration kLength = std::chrono::microseconds(200);
  static constexpr Duration kNap = std::chrono::milliseconds(20);
  // The first other call may find the thread napping while its rank is late, which must be rare.
  static constexpr uint32_t kBriefCallsBeforeNaps = 64;

  // For ranks, at every turn.
  void renew(Time now) {
    if (!is_held(now)) begin_.store(now, std::memory_order_relaxed);
    extend(now);
  }
  // The same, for one that has been taking turns ever since it last renewed.
  void extend(Time now) { end_.store(now + kLength, std::memory_order_relaxed); }
  // The caller then wakes the thread.
  void give_back() { end_ = Time{}; }
  // For every operation. Returns whether the caller must wake the thread.
  bool note_call(bool brief) {
    if (!brief) return brief_calls_ != 0 && brief_calls_.exchange(0) >= kBriefCallsBeforeNaps;
    if (!has_only_brief_calls()) ++brief_calls_;
    return false;
  }
  bool has_only_brief_calls() const { return brief_calls_ >= kBriefCallsBeforeNaps; }

  // For the thread.
  bool allows_nap(Time now) const { return has_only_brief_calls() && is_held(now - kLongestGap); }
  bool is_held(Time now) const { return now < end_.load(); }
  Duration time_to_next_look(Time now) const {
    return std::clamp((now - begin_.load()) / kOversleepDivisor, kLength, kLongestSleep);
  }

 private:
  // The thread oversleeps by at most this fraction of the time that ranks have been driving.
  static constexpr int kOversleepDivisor = 8;
  static constexpr Duration kLongestSleep = 10 * kLength;
  // Beyond this time between calls, the naps' ends cost more than they save.
  static constexpr Duration kLongestGap = 2 * kNap;

  std::atomic<Time> begin_{};
  std::atomic<Time> end_{};
  std::atomic<uint32_t> brief_calls_ = 0;  // In a row.
};

}  // namespace lc::engine
