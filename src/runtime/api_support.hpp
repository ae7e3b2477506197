#pragma once

// What the functions of the C API have in common. The opaque handles are the objects themselves.

#include "base/error.hpp"
#include "runtime/arguments.hpp"
#include "runtime/communicator.hpp"

namespace lc::runtime {

inline Communicator& unwrap(lc_comm* comm) {
  require(comm != nullptr, "the communicator is null");
  return *reinterpret_cast<Communicator*>(comm);
}

inline lc_comm* wrap(std::unique_ptr<Communicator> comm) {
  return reinterpret_cast<lc_comm*>(comm.release());
}

// Sets this thread's last error from the exception being handled. `comm` may be null.
lc_status report_exception(const char* function, lc_comm* comm) noexcept;

// No exception crosses the C API.
template <typename Body>
lc_status guarded(const char* function, lc_comm* comm, Body body) noexcept {
  try {
    body();
    return LC_OK;
  } catch (...) {
    return report_exception(function, comm);
  }
}

// Runs a collective's checks of its arguments. If they throw, the call still takes its place.
template <typename Checks>
void check_or_refuse(Communicator& comm, Checks checks) {
  try {
    checks();
  } catch (const Error& error) {
    const uint64_t number = comm.refuse();
    throw Error(error.status(), "collective #" + std::to_string(number) + ": " + error.what());
  }
}

}  // namespace lc::runtime
