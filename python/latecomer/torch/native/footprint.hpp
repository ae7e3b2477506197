#pragma once

// The memory that a collective uses. The library keeps the order of issue among the buffers that it
// is given, but knows nothing of our copies before and after its calls. So a collective that meets
// those of an open one, or whose own meet that one's output, must not start until that has ended.

#include <algorithm>

#include "tensors.hpp"

namespace lc::pytorch {

// The bytes that some tensors may occupy.
class Extents {
 public:
  void add(const Tensor& tensor) {
    if (tensor.numel() == 0) return;
    const auto [first, end] = extent_of(tensor);
    uintptr_t period = 0;
    uintptr_t rows = 1;
    for (int64_t axis = 0; axis < tensor.dim(); ++axis) {
      const uintptr_t stride = tensor.stride(axis) * tensor.element_size();
      if (tensor.size(axis) > 1 && stride > period) period = stride, rows = tensor.size(axis);
    }
    all_.push_back({first, end, period, end - first - (rows - 1) * period});
  }

  bool empty() const { return all_.empty(); }
  bool meet(const Extents& others) const {
    return std::ranges::any_of(all_, [&](const Extent& own) {
      return std::ranges::any_of(others.all_,
                                 [&](const Extent& other) { return own.meets(other); });
    });
  }

 private:
  // It has `width` bytes in every `period`, so that columns of one matrix are told apart.
  struct Extent {
    bool meets(const Extent& other) const {
      if (end <= other.first || other.end <= first) return false;
      if (period == 0 || period != other.period) return true;
      const uintptr_t ahead = (other.first % period + period - first % period) % period;
      return ahead < width || ahead + other.width > period;
    }

    uintptr_t first, end, period, width;
  };

  c10::SmallVector<Extent, 1> all_;
};

struct Footprint {
  bool must_follow(const Footprint& open) const {
    return read_before.meet(open.outputs) || read_before.meet(open.written_after) ||
           inputs.meet(open.written_after) || outputs.meet(open.written_after) ||
           outputs.meet(open.read_after);
  }
  bool has_copies() const { return !read_before.empty() || !written_after.empty(); }

  Extents read_before;  // By our copies.
  Extents inputs;       // These two are the library's.
  Extents outputs;
  Extents read_after;
  Extents written_after;
};

}  // namespace lc::pytorch
