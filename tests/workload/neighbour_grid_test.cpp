#include "workload/neighbour_grid.hpp"

#include <gmock/gmock.h>

namespace lc::workload {
namespace {

using testing::ElementsAre;

TEST(NeighbourGrid, IsAsCubicAsPossible) {
  EXPECT_THAT(NeighbourGrid(1).shape(), ElementsAre(1, 1, 1));
  EXPECT_THAT(NeighbourGrid(13).shape(), ElementsAre(13, 1, 1));
  EXPECT_THAT(NeighbourGrid(12).shape(), ElementsAre(3, 2, 2));
  EXPECT_THAT(NeighbourGrid(8192).shape(), ElementsAre(32, 16, 16));
  EXPECT_THAT(NeighbourGrid(8000).shape(), ElementsAre(20, 20, 20));
}

TEST(NeighbourGrid, WrapsAround) {
  std::vector<Rank> neighbours(NeighbourGrid::kDirections);
  for (size_t d = 0; d < neighbours.size(); ++d)
    neighbours[d] = NeighbourGrid(27).destination(0, d);
  EXPECT_THAT(neighbours, ElementsAre(18, 9, 6, 3, 2, 1));
}

TEST(NeighbourGrid, EverySendHasItsReceive) {
  for (uint32_t ranks = 1; ranks <= 64; ++ranks) {
    const NeighbourGrid grid(ranks);
    for (Rank rank = 0; rank < ranks; ++rank) {
      for (size_t direction = 0; direction < NeighbourGrid::kDirections; ++direction) {
        ASSERT_EQ(grid.source(grid.destination(rank, direction), direction), rank);
      }
    }
  }
}

}  // namespace
}  // namespace lc::workload
