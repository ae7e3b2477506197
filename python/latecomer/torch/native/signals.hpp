#pragma once

// Who may be interrupted. A wait that a signal's handler ends has finished nothing, so its caller
// must be able to wait again. The program can, and so can wait_tensor (functional.hpp). PyTorch's
// C++ cannot, so no handler runs under it. Its Python drops the handles too, so there the exception
// is put off until the group's collectives have ended (Gate::wait_for_python).

#include <algorithm>
#include <string_view>

#include "errors.hpp"

namespace lc::pytorch {

enum class Signals { kLeftPending, kHandled };

inline void run_signal_handlers() {
  const py::gil_scoped_acquire gil;
  if (PyErr_CheckSignals() != 0) throw py::error_already_set();
}

// Whether PyTorch has made this thread's call for a purpose of its own, as an optimizer does.
inline bool is_pytorchs_own_call() {
  constexpr std::string_view kPassingOn[] = {"latecomer.torch", "torch._ops",
                                             "torch.distributed.c10d_logger",
                                             "torch.distributed.distributed_c10d"};
  const py::gil_scoped_acquire gil;
  auto frame = py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(PyEval_GetFrame()));
  for (; frame && !frame.is_none(); frame = frame.attr("f_back")) {
    const std::string name = py::str(frame.attr("f_globals").attr("get")("__name__"));
    if (std::ranges::none_of(kPassingOn, [&](auto module) { return name.starts_with(module); }))
      return name.starts_with("torch.");
  }
  return false;
}

}  // namespace lc::pytorch
