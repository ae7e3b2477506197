#pragma once

// The nonblocking carried sums that have rounds, or their closing barrier or agreement, still to
// start.
//
// Only a few rounds of a sum are under way at a time, and MPI cannot start the next. That must
// break neither of two rules:
//
//   - Progress. Another rank may wait for the sum while this one is blocked in any call of MPI's.
//     So a call that the shim can make by polling *advances* the backlog meanwhile.
//   - Order. All ranks start a communicator's collectives in one order. So a carried sum waits for
//     those before it on its communicator, and so does a blocking collective. A call that is taken
//     has them enter their agreement first.
//
// Every other call that may block or is collective first *flushes* the backlog: it starts all the
// rounds that are left, whatever memory that takes, and the barriers. So does a sum that begins
// while another thread is blocked in such a call, or beside an open copy (requests.hpp).

#include <atomic>
#include <cstdint>
#include <memory>

#include "mpi/real_mpi.hpp"

namespace lc::mpi {

class CarriedSum;
class Communicator;

// Thread-safe.
class Backlog {
 public:
  // Lasts as long as a call that may block without advancing the backlog.
  class Blocked {
   public:
    Blocked() {
      if (counted_) ++blocked_threads;
      flush();
    }
    Blocked(const Blocked&) = delete;
    ~Blocked() {
      if (counted_) --blocked_threads;
    }

   private:
    const bool counted_ = has_threads.load(std::memory_order_relaxed);
  };

  // That several threads may be in MPI at once.
  static void note_threads() { has_threads = true; }

  // Starts the sum. If that is to be `at_once`, MPI makes no progress.
  static void add(std::shared_ptr<CarriedSum> sum, bool at_once);

  static bool empty() { return !has_sums; }
  static void advance() {
    if (!empty()) start_rounds(kMostRounds);
  }
  static void flush() {
    if (!empty()) start_rounds(SIZE_MAX);
  }
  // For a collective on `comm` that blocks, and for one that MPI is to begin.
  static void wait_for(MPI_Comm comm) {
    if (!empty()) advance_while_it_holds(comm);
  }
  static void flush_for(MPI_Comm comm) {
    if (!empty() && holds(comm, /*counts_barriers=*/true)) flush();
  }
  // For a call that the library is to begin.
  static void enter_agreements_on(const Communicator& comm) {
    if (!empty()) enter_agreements(comm);
  }

 private:
  static constexpr size_t kMostRounds = 4;

  static bool holds(MPI_Comm comm, bool counts_barriers);
  static void advance_while_it_holds(MPI_Comm comm);
  static void enter_agreements(const Communicator& comm);
  static void start_rounds(size_t most, bool collects = true);

  static inline std::atomic<bool> has_sums = false;
  static inline std::atomic<bool> has_threads = false;
  static inline std::atomic<int> blocked_threads = 0;
};

}  // namespace lc::mpi
