#pragma once

// What the functions of the C API have in common. The opaque handles are the objects themselves.

#include <pthread.h>

#include "base/error.hpp"
#include "base/float_traps.hpp"
#include "runtime/arguments.hpp"
#include "runtime/communicator.hpp"
#include "runtime/float_modes.hpp"

namespace lc::runtime {

// Also in a forked child, which may only ask who is who, and let go of what it has inherited.
inline Communicator& unwrap_inherited(lc_comm* comm) {
  require(comm != nullptr, "the communicator is null");
  return *reinterpret_cast<Communicator*>(comm);
}

inline Communicator& unless_inherited(Communicator& comm) {
  require(!comm.process()->inherited(), "a forked child cannot use its parent's communicator");
  return comm;
}

inline Communicator& unwrap(lc_comm* comm) { return unless_inherited(unwrap_inherited(comm)); }

inline lc_comm* wrap(std::unique_ptr<Communicator> comm) {
  return reinterpret_cast<lc_comm*>(comm.release());
}

// This thread's. Of a fixed size, so that a failed allocation can be reported.
using ErrorText = std::array<char, 4096>;
ErrorText& last_error();

// Sets this thread's last error from the exception being handled. `comm` may be null.
lc_status report_exception(const char* function, lc_comm* comm) noexcept;

// The compiler does not always do this after our AVX kernels. While the upper halves of the vector
// registers are in use, the caller's SSE code can take more than twice as long.
inline void clear_upper_vector_halves() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
}

// A cancellation would unwind a call whose request is still queued. It acts after the call instead.
class DeferredCancellation {
 public:
  DeferredCancellation() { ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  DeferredCancellation(const DeferredCancellation&) = delete;
  ~DeferredCancellation() { ::pthread_setcancelstate(before_, nullptr); }

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

// No exception crosses the C API, and no floating-point exception either.
template <typename Body>
lc_status guarded(const char* function, lc_comm* comm, Body body) noexcept {
  const DeferredCancellation deferred;
  const MaskedFloatTraps masked;
  const auto modes = FloatModes::of_library();
  const auto keeper = comm ? reinterpret_cast<Communicator*>(comm)->keeper().lock() : nullptr;
  try {
    body();
    clear_upper_vector_halves();
    return LC_OK;
  } catch (...) {
    return report_exception(function, comm);
  }
}

// The error of a call that has taken its place in the order.
struct Refusal : Error {
  using Error::Error;
};

// For a collective. One that this rank has skipped would leave the others waiting, and then be
// matched with its next. So any exception but a refusal fails the communicator, unless it has
// failed.
template <typename Body>
lc_status guarded_collective(const char* function, lc_comm* handle, Body body) noexcept {
  return guarded(function, handle, [&] {
    Communicator& comm = unwrap(handle);
    try {
      body(comm);
    } catch (const Refusal&) {
      throw;
    } catch (const std::exception& error) {
      comm.abort(error);
      throw;
    }
  });
}

// Runs a collective's checks of its arguments. If they throw, the call still takes its place.
template <typename Checks>
void check_or_refuse(Communicator& comm, Checks checks) {
  try {
    checks();
  } catch (const Error& error) {
    const uint64_t number = comm.refuse();
    throw Refusal(error.status(), "collective #" + std::to_string(number) + ": " + error.what());
  }
}

}  // namespace lc::runtime
