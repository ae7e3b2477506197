#pragma once

// Tensors whose memory a collective takes at its call, and uses in its turn.
//
// A callback that runs in between counts as earlier than the call. So if it gives a tensor other
// memory or strides, as `x.data = y` and `x.t_()` do, the call has taken the wrong one, and is
// refused. The program's own assignment after the call is harmless. Only the time tells the two
// apart: the gate has us look before and after each callback.

#include <c10/util/hash.h>

#include "tensors.hpp"

namespace lc::pytorch {

class Borrowed {
 public:
  void add(const at::TensorBase& tensor) {
    // Asking for `mutable_data` gives a lazy clone its own memory now, and not later.
    loans_.push_back(
        {tensor, memory_of(tensor), tensor.storage(), tensor.storage().mutable_data()});
    // PyTorch passes a complex argument on as a real view.
    if (!tensor.is_view() || tensor.is_complex()) return;
    if (const at::TensorBase& base = tensor._base(); base.is_complex() && base.has_storage())
      add(base);
  }

  void look(bool after_a_callback) {
    for (Loan& loan : loans_) {
      const Memory now = memory_of(loan.tensor);
      was_replaced_ |= std::exchange(loan.seen, now) != now && after_a_callback;
    }
  }

  void require_same_memory() const {
    require(!was_replaced_,
            "a tensor's data or strides were replaced while an earlier callback ran: wait for that "
            "callback, and then make the call");
    for (const Loan& loan : loans_) {
      require(loan.storage.data() == loan.address,
              "a tensor's storage was resized before its collective's turn: wait for the callback "
              "that does so, and then make the call");
    }
  }

 private:
  using Memory = std::tuple<const c10::StorageImpl*, int64_t, int64_t, size_t>;

  struct Loan {
    at::TensorBase tensor;
    Memory seen;           // At the last look.
    c10::Storage storage;  // These two are those of the call.
    const void* address;
  };

  // Another thread may be changing the tensor, so this looks at no storage.
  static Memory memory_of(const at::TensorBase& tensor) {
    const c10::TensorImpl& parts = *tensor.unsafeGetTensorImpl();
    size_t order = 0;
    for (int64_t axis = 0; axis < parts.dim(); ++axis) {
      if (parts.size(axis) > 1) order = c10::hash_combine(order, parts.stride(axis));
    }
    return {parts.unsafe_storage().unsafeGetStorageImpl(), parts.storage_offset(), parts.numel(),
            order};
  }

  c10::SmallVector<Loan, 2> loans_;
  bool was_replaced_ = false;
};

}  // namespace lc::pytorch
