#pragma once

// Tells of a call of PyTorch's that raises, and how many of its collectives had reached a back end
// of ours (_refusals.py).
//
// A guard is a built-in function, since pybind11 would take a method in Python for a subclass's
// override. It owns nothing during the call, in which Python's exit may end a daemon thread.

#include "backend.hpp"
#include "numbers.hpp"

namespace lc::pytorch {

inline PyObject* call_guarded(PyObject* pair, PyObject* arguments, PyObject* keywords) {
  const uint64_t before = calls_of_thread;
  const Numbers outer = std::exchange(given_numbers, numbers_among(arguments, keywords));
  const bool was_guarded = std::exchange(is_guarded, true);
  PyObject* result = PyObject_Call(PyTuple_GET_ITEM(pair, 0), arguments, keywords);
  is_guarded = was_guarded;
  given_numbers = outer;
  if (result) return result;
  PyObject *type = nullptr, *error = nullptr, *traceback = nullptr;
  PyErr_Fetch(&type, &error, &traceback);
  PyObject* outcome = PyObject_CallFunction(PyTuple_GET_ITEM(pair, 1), "nOO",
                                            static_cast<Py_ssize_t>(calls_of_thread - before),
                                            arguments, keywords ? keywords : Py_None);
  if (outcome) {
    Py_DECREF(outcome);
    PyErr_Restore(type, error, traceback);
  } else {
    for (PyObject* part : {type, error, traceback}) Py_XDECREF(part);
  }
  return nullptr;
}

// `on_failure` gets that number, the arguments, and the keywords or None.
inline py::object guard(const py::object& usual, const py::object& on_failure, bool is_method) {
  const auto kept = [&](const char* name) {
    return strdup(py::str(usual.attr(name)).cast<std::string>().c_str());
  };
  auto* definition = new PyMethodDef{
      kept("__name__"), reinterpret_cast<PyCFunction>(reinterpret_cast<void (*)()>(call_guarded)),
      METH_VARARGS | METH_KEYWORDS, kept("__doc__")};  // Python never frees one.
  auto made = py::reinterpret_steal<py::object>(
      PyCFunction_NewEx(definition, py::make_tuple(usual, on_failure).ptr(),
                        py::object(usual.attr("__module__")).ptr()));
  if (made && is_method) made = py::reinterpret_steal<py::object>(PyInstanceMethod_New(made.ptr()));
  if (!made) throw py::error_already_set();
  return made;
}

}  // namespace lc::pytorch
