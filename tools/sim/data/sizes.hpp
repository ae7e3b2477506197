#pragma once

// How large a payload would be, from the library's own codec on the workload's data. For most kinds
// that depends only on how many ranks it stands for, and is measured once, on a sample. So is how
// much a truncated partial lacks, and from that follows how often a rounding ends in doubt.

#include <map>

#include "sim/data/owned_pieces.hpp"

namespace lc::sim {

struct Size {
  uint64_t bytes = 0;
  uint64_t packed_bytes = 0;  // If it is raw doubles, and packing them pays.
  double slack = 0;           // If it is a truncated partial: see sum/section.hpp.
  WholePiece whole;           // Only of owned data.
};

class Sizes {
 public:
  explicit Sizes(const workload::Workload& workload);

  // Of `count` elements that stand for `ranks` inputs. `slack` is that of the operands.
  Size of_partial(uint64_t count, uint32_t ranks,
                  sum::Truncation truncation = sum::Truncation::kNever, double slack = 0) const;
  Size of_raw(uint64_t count, uint32_t ranks) const;
  // For each element.
  double chance_of_doubt(uint32_t ranks, double slack) const;

 private:
  // Sums of one number of ranks. Widths are in bytes an element.
  struct Level {
    double partial_width = 0;
    double truncated_width = 0;
    double packed_width = 0;
    double slack = 0;
    double mean_square = 0;
    std::map<int, double> exponent_shares;
  };

  Bytes measure(const workload::Inputs& inputs, Rank first, uint32_t ranks, uint32_t all_ranks);
  double between_levels(uint32_t ranks, double Level::*figure) const;

  std::vector<Level> levels_;  // For 1, 2, 4, 8... inputs.
};

}  // namespace lc::sim
