#pragma once

// How the library sees a tensor: as plain memory of one of its types.

#include <ATen/ATen.h>
#include <ATen/TensorIterator.h>
#include <ATen/TensorSubclassLikeUtils.h>
#include <c10/core/InferenceMode.h>

#include <cfenv>
#include <torch/csrc/distributed/c10d/Types.hpp>

#include "errors.hpp"
#include "latecomer/latecomer.h"

namespace lc::pytorch {

using at::Tensor;
using Tensors = std::vector<Tensor>;

// Our copies may be made on a thread that traces or records. They are hidden from all that, and may
// write any tensor, even one of inference mode.
class Unobserved {
  c10::impl::ForceDispatchKeyGuard keys_{c10::default_included_set, c10::default_excluded_set};
  c10::InferenceMode mode_;
};

// For a kernel under the key that every call passes, and that few operators have a kernel for.
inline constexpr c10::DispatchKeySet kAfterBackendSelect(c10::DispatchKeySet::FULL_AFTER,
                                                         c10::DispatchKey::BackendSelect);

// For the little arithmetic that is not the library's. The thread may flush denormals, or round up.
class DefaultFloatModes {
 public:
  DefaultFloatModes() {
    std::fegetenv(&callers_);
    std::fesetenv(FE_DFL_ENV);
  }
  DefaultFloatModes(const DefaultFloatModes&) = delete;
  DefaultFloatModes& operator=(const DefaultFloatModes&) = delete;
  ~DefaultFloatModes() { std::fesetenv(&callers_); }

 private:
  std::fenv_t callers_{};
};

inline const Tensor& checked(const Tensor& tensor) {
  if (!tensor.is_cpu()) {
    throw Error(Error::kArgument,
                c10::str("the latecomer back end takes only CPU tensors, and this one is on ",
                         tensor.device(), ": move it with .cpu(), or use another back end for it"));
  }
  require(tensor.layout() == at::kStrided,
          "only all_reduce takes sparse tensors, in the COO layout");
  require(!tensor.is_quantized(),
          "a quantized tensor would lose its scale and zero point: pass its .dequantize(), or use "
          "the forms for objects");
  return tensor;
}

// Not a tracer's or a transform's stand-in, for one.
inline bool has_plain_memory(const Tensor& tensor) {
  return tensor.defined() && tensor.is_cpu() && tensor.layout() == at::kStrided &&
         !tensor.is_nested() && tensor.has_storage() && !at::isTensorSubclassLike(tensor);
}

inline bool is_plain(const Tensor& tensor) {
  return checked(tensor).is_contiguous() && !tensor.is_conj() && !tensor.is_neg();
}

// PyTorch cannot copy its types of under a byte, though each element has a byte to itself.
inline void copy_values(const Tensor& source, const Tensor& target) {
  const bool as_bytes = source.dtype() == target.dtype() && source.element_size() == 1 &&
                        !source.is_neg() && !target.is_neg();
  as_bytes ? target.view(at::kByte).copy_(source.view(at::kByte)) : target.copy_(source);
}

// The address of its first byte, and of the one after its last. It must not be empty.
inline std::pair<uintptr_t, uintptr_t> extent_of(const Tensor& tensor) {
  int64_t last = 0;
  for (int64_t axis = 0; axis < tensor.dim(); ++axis)
    last += (tensor.size(axis) - 1) * tensor.stride(axis);
  const auto first = reinterpret_cast<uintptr_t>(tensor.data_ptr());
  return {first, first + (last + 1) * tensor.element_size()};
}

// The types that the library has, and so compares itself.
inline std::optional<lc_type> library_type(at::ScalarType type) {
  switch (type) {
    case at::kDouble:
      return LC_FLOAT64;
    case at::kFloat:
      return LC_FLOAT32;
    case at::kHalf:
      return LC_FLOAT16;
    case at::kBFloat16:
      return LC_BFLOAT16;
    case at::kLong:
      return LC_INT64;
    case at::kUInt64:
      return LC_UINT64;
    case at::kInt:
      return LC_INT32;
    case at::kUInt32:
      return LC_UINT32;
    case at::kShort:
      return LC_INT16;
    case at::kUInt16:
      return LC_UINT16;
    case at::kChar:
      return LC_INT8;
    case at::kByte:
      return LC_BYTE;
    default:
      return std::nullopt;
  }
}

struct Elements {
  uint64_t count;
  lc_type type;
};

inline Elements to_move(const Tensor& tensor) {
  const std::optional<lc_type> type = library_type(tensor.scalar_type());
  return type ? Elements{static_cast<uint64_t>(tensor.numel()), *type}
              : Elements{tensor.nbytes(), LC_BYTE};
}

inline Elements to_reduce(at::ScalarType type, uint64_t count) {
  if (type == at::kBool) return {count, LC_BYTE};
  if (const std::optional<lc_type> part = library_type(c10::toRealValueType(type)))
    return {c10::isComplexType(type) ? 2 * count : count, *part};
  throw Error(Error::kArgument, c10::str("the latecomer back end cannot reduce ", type));
}

inline Tensor product_in_first_of(const Tensor& rows) {
  const DefaultFloatModes modes;
  // PyTorch would share a longer piece out to threads that have modes of their own.
  for (const Tensor& piece : rows.split(at::internal::GRAIN_SIZE / 2, 1))
    for (int64_t row = 1; row < piece.size(0); ++row) piece[0].mul_(piece[row]);
  return rows[0];
}

inline lc_op library_op(const c10d::ReduceOp& op, at::ScalarType type) {
  using c10d::ReduceOp;
  require(!c10::isComplexType(type) || op == ReduceOp::SUM || op == ReduceOp::AVG,
          "complex numbers have only SUM and AVG");
  switch (op.op_) {
    case ReduceOp::SUM:
      return type == at::kBool ? LC_LOGICAL_OR : LC_SUM;
    case ReduceOp::PRODUCT:  // Only of truth values.
      return LC_LOGICAL_AND;
    case ReduceOp::AVG:
      return LC_AVG;
    case ReduceOp::MIN:
      return LC_MIN;
    case ReduceOp::MAX:
      return LC_MAX;
    case ReduceOp::BAND:
      return LC_BIT_AND;
    case ReduceOp::BOR:
      return LC_BIT_OR;
    case ReduceOp::BXOR:
      return LC_BIT_XOR;
    default:
      throw Error(Error::kArgument, "the latecomer back end has no PREMUL_SUM");
  }
}

}  // namespace lc::pytorch
