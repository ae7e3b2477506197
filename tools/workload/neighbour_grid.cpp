#include "workload/neighbour_grid.hpp"

namespace lc::workload {

// Of all factorisations x >= y >= z, the one whose longest axis is shortest; then the same for y.
NeighbourGrid::NeighbourGrid(uint32_t ranks) : shape_{ranks, 1, 1} {
  for (uint32_t z = 1; z * z * z <= ranks; ++z) {
    if (ranks % z != 0) continue;
    const uint32_t plane = ranks / z;
    for (uint32_t y = z; y * y <= plane; ++y) {
      if (plane % y == 0) shape_ = std::min(shape_, {plane / y, y, z});
    }
  }
}

std::array<uint32_t, 3> NeighbourGrid::position(Rank rank) const {
  return {rank / shape_[2] / shape_[1], rank / shape_[2] % shape_[1], rank % shape_[2]};
}

Rank NeighbourGrid::destination(Rank rank, size_t direction) const {
  const size_t axis = direction / 2;
  auto at = position(rank);
  at[axis] = (at[axis] + (direction % 2 == 0 ? shape_[axis] - 1 : 1)) % shape_[axis];
  return (at[0] * shape_[1] + at[1]) * shape_[2] + at[2];
}

}  // namespace lc::workload
