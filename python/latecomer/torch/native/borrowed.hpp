#pragma once

// Tensors whose memory a collective takes at its call, and uses in its turn.
//
// A callback that runs in between counts as earlier than the call. So if it gives a tensor other
// memory, as `x.data = y` does, the call has taken the wrong one, and is refused. The program's own
// assignment after the call is harmless. Only the time tells the two apart: the gate has us look
// before and after each callback.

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
            "a tensor's data was replaced while an earlier callback ran: wait for that callback, "
            "and then make the call");
    for (const Loan& loan : loans_) {
      require(loan.storage.data() == loan.address,
              "a tensor's storage was resized before its collective's turn: wait for the callback "
              "that does so, and then make the call");
    }
  }

 private:
  using Memory = std::tuple<const c10::StorageImpl*, int64_t, int64_t>;

  struct Loan {
    at::TensorBase tensor;
    Memory seen;           // At the last look.
    c10::Storage storage;  // These two are those of the call.
    const void* address;
  };

  // Follows no pointer of the tensor's, since another thread may be changing it.
  static Memory memory_of(const at::TensorBase& tensor) {
    const c10::TensorImpl& parts = *tensor.unsafeGetTensorImpl();
    return {parts.unsafe_storage().unsafeGetStorageImpl(), parts.storage_offset(), parts.numel()};
  }

  c10::SmallVector<Loan, 2> loans_;
  bool was_replaced_ = false;
};

}  // namespace lc::pytorch
