#pragma once

// How large a payload would be, from the library's own codec on the workload's data. For most kinds
// that depends only on how many ranks it stands for, and is measured once, on a sample.

#include "sim/owned_pieces.hpp"

namespace lc::sim {

struct Size {
  uint64_t bytes = 0;
  uint64_t packed_bytes = 0;  // If it is raw doubles, and packing them pays.
  WholePiece whole;           // Only of owned data.
};

class Sizes {
 public:
  explicit Sizes(const workload::Workload& workload);

  // Of `count` elements that stand for `ranks` inputs.
  Size of_partial(uint64_t count, uint32_t ranks) const;
  Size of_raw(uint64_t count, uint32_t ranks) const;

  // The bytes an element of a sum, in either form.
  struct Widths {
    double partial = 0;
    double packed = 0;
  };

 private:
  Widths widths_for(uint32_t ranks) const;

  std::vector<Widths> widths_;  // For 1, 2, 4, 8... inputs.
};

}  // namespace lc::sim
