#pragma once

// Keeps the engine's thread asleep while a waiting rank drives the engine, and for a short while
// after, so that a program that goes from call to call never has to wake it.
//
// The thread shares the ranks' cores, so it must not wake just to see whether the rank is still
// there. It sleeps on a timer that the rank keeps putting off.

#include <atomic>

#include "base/fd.hpp"
#include "base/types.hpp"

namespace lc::runtime {

class DriverLease {
 public:
  explicit DriverLease(Duration length);

  // For ranks: at every turn, and to have the thread resume at once.
  void renew(Time now);
  void give_back();

  // For the thread.
  bool is_held(Time now) const { return now < end_.load(); }
  // May return early.
  void await_end();

 private:
  void set_timer(Time when);

  Duration length_;
  Fd timer_;
  std::atomic<Time> end_{};
  std::atomic<Time> timer_due_{};
  std::atomic<bool> awaited_ = false;
};

}  // namespace lc::runtime
