#pragma once

// The look for losses runs Python, and so the handlers of signals. What one of those raises must
// not end the wait for a message, which would be lost. Python gets it afterwards, as with Gloo.

#include <sys/syscall.h>
#include <unistd.h>

#include "errors.hpp"

namespace lc::pytorch {

class Interruption {
 public:
  Interruption() = default;
  Interruption(const Interruption&) = delete;
  Interruption& operator=(const Interruption&) = delete;
  ~Interruption() {
    if (first_ && Py_AddPendingCall(raise, first_.get()) == 0) std::ignore = first_.release();
  }

  void put_off_in(const auto& step) {
    try {
      step();
    } catch (const py::error_already_set& error) {
      if (::syscall(SYS_gettid) != ::getpid()) throw;  // Only the main thread runs handlers.
      if (!first_) first_ = std::make_unique<py::error_already_set>(error);
    }
  }

 private:
  static int raise(void* error) {
    std::unique_ptr<py::error_already_set>(static_cast<py::error_already_set*>(error))->restore();
    return -1;
  }

  std::unique_ptr<py::error_already_set> first_;
};

}  // namespace lc::pytorch
