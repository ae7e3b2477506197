#pragma once

// The memory that a collective uses. The library keeps the order of issue among the buffers that it
// is given, but knows nothing of our copies before and after its calls. So a collective that meets
// those of an open one, or whose own meet that one's output, must not start until that has ended.

#include <algorithm>
#include <numeric>

#include "tensors.hpp"

namespace lc::pytorch {

// The bytes that some tensors may occupy.
class Extents {
 public:
  void add(const Tensor& tensor) {
    if (tensor.numel() == 0) return;
    const auto [first, end] = extent_of(tensor);
    c10::SmallVector<std::pair<uintptr_t, uintptr_t>, 4> axes;
    for (int64_t axis = 0; axis < tensor.dim(); ++axis) {
      if (tensor.size(axis) > 1)
        axes.emplace_back(tensor.stride(axis) * tensor.element_size(), tensor.size(axis));
    }
    std::ranges::sort(axes);
    Extent extent{first, end, 0, static_cast<uintptr_t>(tensor.element_size())};
    for (const auto& [stride, size] : axes) {
      if (stride <= extent.width) {
        extent.width += (size - 1) * stride;
      } else {
        extent.period = std::gcd(extent.period, stride);
      }
    }
    all_.push_back(extent);
  }

  bool empty() const { return all_.empty(); }
  bool meet(const Extents& others) const {
    return std::ranges::any_of(all_, [&](const Extent& own) {
      return std::ranges::any_of(others.all_,
                                 [&](const Extent& other) { return own.meets(other); });
    });
  }

 private:
  // It has at most `width` bytes in every `period`, so that slices of one tensor are told apart.
  struct Extent {
    bool meets(const Extent& other) const {
      if (end <= other.first || other.end <= first) return false;
      const uintptr_t common = std::gcd(period, other.period);
      if (common == 0) return true;
      const uintptr_t ahead = (other.first % common + common - first % common) % common;
      return ahead < width || ahead + other.width > common;
    }

    uintptr_t first, end, period, width;
  };

  c10::SmallVector<Extent, 1> all_;
};

struct Footprint {
  bool writes(const Extents& memory) const {
    return memory.meet(outputs) || memory.meet(written_after);
  }
  bool copies_output_of(const Footprint& open) const { return open.writes(read_before); }
  bool must_follow(const Footprint& open) const {
    return copies_output_of(open) || inputs.meet(open.written_after) ||
           outputs.meet(open.written_after) || outputs.meet(open.read_after);
  }
  bool has_copies() const { return !read_before.empty() || !written_after.empty(); }

  Extents read_before;  // By our copies.
  Extents inputs;       // These two are the library's.
  Extents outputs;
  Extents read_after;
  Extents written_after;
};

}  // namespace lc::pytorch
