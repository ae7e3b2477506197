#pragma once

// Keeps the engine's thread asleep while a waiting rank drives the engine, and for a short while
// after, so that a program that goes from call to call never has to wake it.
//
// The thread must look now and then whether the rank is still there, but each look interrupts some
// rank, and so delays the whole job. So the longer the lease has been held without a break, the
// less often it looks.

#include <atomic>

#include "shm/wait_queue.hpp"

namespace lc::runtime {

class DriverLease {
 public:
  explicit DriverLease(Duration length) : length_(length) {}

  // For ranks: at every turn, and to have the thread resume at once.
  void renew(Time now);
  void give_back();

  // For the thread.
  bool is_held(Time now) const { return now < end_.load(); }
  Duration time_to_next_look(Time now) const;
  void sleep_until_next_look(Time now);

 private:
  Duration length_;
  std::atomic<Time> begin_{};
  std::atomic<Time> end_{};
  shm::WaitQueue given_back_{};
};

}  // namespace lc::runtime
