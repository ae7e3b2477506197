#pragma once

// The domain decomposition. The box is cut into cubic cells at least one cutoff wide, so an atom
// feels only its own cell and the 26 around it. Each rank owns a run of consecutive cells. That
// works for any number of ranks, such as the odd number that a failure leaves.

#include <vector>

#include "snapshot.hpp"

namespace md {

class CellGrid {
 public:
  CellGrid(double box_edge, double cutoff, int ranks);

  int cells() const { return side_ * side_ * side_; }
  int cell_of(const Vec3& position) const;
  int owner(int cell) const { return static_cast<int>(int64_t{cell} * ranks_ / cells()); }

  // The cells up to `reach` steps from `cell`, itself included. Ascending, each once.
  std::vector<int> around(int cell, int reach) const;
  // Their owners, likewise.
  std::vector<int> owners_around(int cell, int reach) const;

 private:
  double box_edge_;
  int side_;
  int ranks_;
};

}  // namespace md
