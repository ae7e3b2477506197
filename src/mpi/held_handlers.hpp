#pragma once

// MPI calls the program's error handler within the call that fails. That may be a round of a
// carried sum, which the shim starts and tests under a lock, and during calls that have nothing to
// do with it. A handler may jump, throw, or call MPI. So MPI is given a stand-in for each handler,
// which can hold the call back until the sum's own wait.

#include <utility>

namespace lc::mpi {

// While it lives, no handler of the program's runs on this thread.
class HeldHandlers {
 public:
  // `is_owed` is set if one would have run.
  explicit HeldHandlers(bool& is_owed) : outer_(std::exchange(owed, &is_owed)) {}
  HeldHandlers(const HeldHandlers&) = delete;
  ~HeldHandlers() { owed = outer_; }

  static bool holds_back() { return owed && (*owed = true); }

 private:
  static inline constinit thread_local bool* owed = nullptr;
  bool* outer_;
};

}  // namespace lc::mpi
