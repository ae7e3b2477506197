#pragma once

// The nonblocking carried sums that have rounds still to start.
//
// Only a few rounds of a sum are under way at a time, and MPI cannot start the next. That must
// break neither of two rules:
//
//   - Progress. Another rank may wait for the sum while this one is blocked in any call of MPI's.
//     So a call that the shim can make by polling *advances* the backlog meanwhile.
//   - Order. All ranks start a communicator's collectives in one order. So a carried sum waits for
//     those before it on its communicator.
//
// Every other call that may block or is collective first *flushes* the backlog: it starts all the
// rounds that are left, whatever memory that takes.

#include <atomic>
#include <cstdint>
#include <memory>

namespace lc::mpi {

class CarriedSum;

// Thread-safe.
class Backlog {
 public:
  // Starts the sum.
  static void add(std::shared_ptr<CarriedSum> sum);

  static bool empty() { return !has_sums.load(std::memory_order_acquire); }
  static void advance() {
    if (!empty()) start_rounds(kMostRounds);
  }
  static void flush() {
    if (!empty()) start_rounds(SIZE_MAX);
  }

 private:
  static constexpr size_t kMostRounds = 4;

  static void start_rounds(size_t most);

  static inline std::atomic<bool> has_sums = false;
};

}  // namespace lc::mpi
