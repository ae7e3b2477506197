#include "cell_grid.hpp"

#include <algorithm>
#include <set>

namespace md {

CellGrid::CellGrid(double box_edge, double cutoff, int ranks)
    : box_edge_(box_edge), side_(static_cast<int>(box_edge / cutoff)), ranks_(ranks) {}

int CellGrid::cell_of(const Vec3& position) const {
  int cell = 0;
  for (const double x : position) {
    cell = cell * side_ + std::clamp(static_cast<int>(x / box_edge_ * side_), 0, side_ - 1);
  }
  return cell;
}

std::vector<int> CellGrid::around(int cell, int reach) const {
  const auto moved = [&](int stride, int steps) {
    return (cell / stride + steps + reach * side_) % side_ * stride;
  };
  std::set<int> found;
  for (int x = -reach; x <= reach; ++x) {
    for (int y = -reach; y <= reach; ++y) {
      for (int z = -reach; z <= reach; ++z) {
        found.insert(moved(side_ * side_, x) + moved(side_, y) + moved(1, z));
      }
    }
  }
  return {found.begin(), found.end()};
}

std::vector<int> CellGrid::owners_around(int cell, int reach) const {
  std::set<int> owners;
  for (const int other : around(cell, reach)) owners.insert(owner(other));
  return {owners.begin(), owners.end()};
}

}  // namespace md
