#pragma once

// The back end's exceptions, and the few things that it needs of Python.

#include <pybind11/pybind11.h>

#include <memory>
#include <optional>
#include <stdexcept>
#include <string>

namespace lc::pytorch {

namespace py = pybind11;

// May be copied and dropped on any thread, with the GIL or without.
using PythonObject = std::shared_ptr<py::object>;

inline PythonObject share(py::object object) {
  return {new py::object(std::move(object)), [](py::object* own) {
            if (!Py_IsInitialized()) return;  // Nobody can take the GIL any more.
            const py::gil_scoped_acquire gil;
            delete own;
          }};
}

// PyTorch calls some methods with the GIL, and others without.
class WithoutGil {
 public:
  WithoutGil() {
    if (Py_IsInitialized() && PyGILState_Check()) released_.emplace();
  }

 private:
  std::optional<py::gil_scoped_release> released_;
};

// Python gets it as a latecomer.Error.
struct Error : std::runtime_error {
  enum Kind { kArgument, kMismatch, kTimeout, kOther };

  Error(Kind its_kind, const std::string& text, PythonObject made = nullptr)
      : runtime_error(text), kind(its_kind), in_python(std::move(made)) {}

  Kind kind;
  PythonObject in_python;  // If the library has reported it. This has the ranks to blame.
};

inline void require(bool condition, const char* text) {
  if (!condition) throw Error(Error::kArgument, text);
}

}  // namespace lc::pytorch
