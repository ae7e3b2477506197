#pragma once

// PyTorch's functions pass a complex tensor on as a real view, so the back end cannot see which the
// program gave. The guards round them (guard.hpp) tell it.

#include <torch/csrc/autograd/python_variable.h>

#include "place.hpp"

namespace lc::pytorch {

// Of the call that this thread is in.
inline thread_local Numbers given_numbers = Numbers::kUnknown;

// Inference mode keeps no record of views. But view_as_real marks its own (backend_sparse.cpp).
inline bool may_be_a_view(const at::Tensor& tensor) {
  if (!tensor.is_inference()) return tensor.is_view();
  return tensor.unsafeGetTensorImpl()->get_backend_meta() ||
         (tensor.has_storage() && tensor.unsafeGetTensorImpl()->unsafe_storage().use_count() > 1);
}

inline Numbers numbers_of(const at::Tensor& tensor) {
  if (tensor.is_nested() || tensor.unsafeGetTensorImpl()->has_symbolic_sizes_strides() ||
      tensor.numel() == 0)
    return Numbers::kUnknown;
  if (tensor.is_complex()) return Numbers::kComplex;
  if (!tensor.is_floating_point()) return Numbers::kUnknown;
  if (tensor.dim() == 0 || tensor.size(-1) != 2) return Numbers::kReal;
  // It may be the view that an outer call has made, or a graph, or the program itself.
  if (given_numbers == Numbers::kComplex) return Numbers::kComplex;
  return may_be_a_view(tensor) ? Numbers::kUnknown : Numbers::kReal;
}

// What all the tensors among a call's arguments, and in their lists, have in common.
inline Numbers numbers_among(PyObject* arguments, PyObject* keywords) {
  std::optional<Numbers> common;
  const auto add = [&](PyObject* item) {
    if (!THPVariable_CheckExact(item)) return;
    const Numbers own = numbers_of(THPVariable_Unpack(item));
    common = common.value_or(own) == own ? own : Numbers::kUnknown;
  };
  const auto add_with_items = [&](PyObject* argument) {
    if (!PyList_Check(argument) && !PyTuple_Check(argument)) return add(argument);
    for (Py_ssize_t i = 0; i < PySequence_Fast_GET_SIZE(argument); ++i)
      add(PySequence_Fast_GET_ITEM(argument, i));
  };
  for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(arguments); ++i)
    add_with_items(PyTuple_GET_ITEM(arguments, i));
  PyObject* value = nullptr;
  for (Py_ssize_t at = 0; keywords && PyDict_Next(keywords, &at, nullptr, &value);)
    add_with_items(value);
  return common.value_or(Numbers::kUnknown);
}

}  // namespace lc::pytorch
