#pragma once

#include <array>

#include "base/types.hpp"

namespace lc::workload {

// Ranks on a periodic three-dimensional grid, as close to a cube as their number allows.
//
// Directions 0 to 5 are -x, +x, -y, +y, -z, +z. On a short axis both neighbours are one rank, or
// the rank itself. A halo matches blocks between two ranks in order, so list the sends by
// direction, and as receive d the block that comes from source(rank, d).
class NeighbourGrid {
 public:
  static constexpr size_t kDirections = 6;

  explicit NeighbourGrid(uint32_t ranks);

  // Descending. Consecutive ranks are neighbours along the last axis.
  const std::array<uint32_t, 3>& shape() const { return shape_; }
  std::array<uint32_t, 3> position(Rank rank) const;

  // Who gets the block that `rank` sends in `direction`.
  Rank destination(Rank rank, size_t direction) const;
  // Who sent the block that reaches `rank` travelling in `direction`.
  Rank source(Rank rank, size_t direction) const { return destination(rank, direction ^ 1); }

 private:
  std::array<uint32_t, 3> shape_;
};

}  // namespace lc::workload
