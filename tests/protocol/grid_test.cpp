#include "protocol/schedule/grid.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <set>

#include "protocol/plan/planner.hpp"

namespace lc::protocol {
namespace {

Layout one_rank_each(uint32_t nodes) {
  std::vector<uint32_t> labels(nodes);
  std::iota(labels.begin(), labels.end(), 0);
  return Layout(labels);
}

Operation four_mebibytes(const Layout& layout) {
  const Call call{512 * kKiB, 0, Kind::kAllreduce, LC_FLOAT64, LC_SUM};
  return plan_operation(call, 0, layout, {.piece_bytes = 16 * kKiB});
}

class AnyNodeCount : public testing::TestWithParam<uint32_t> {};

// The fixed-point ratios must give just what division would, up to the largest job.
TEST(Hierarchy, DividesEachLevelIntoEvenRuns) {
  for (const uint32_t nodes : {2U, 3U, 97U, 1000U, 1024U, 65'521U, 224U * 1024}) {
    for (const uint32_t radix : {2U, 7U, 16U, 1000U}) {
      const Hierarchy hierarchy(nodes, radix, 8);
      const uint64_t rows = ceil_div(nodes, radix);
      for (uint32_t row = 0; row < rows; ++row) {
        const NodeRange run = hierarchy.nodes({1, row});
        ASSERT_EQ(run.first, row * uint64_t{nodes} / rows);
        ASSERT_EQ(hierarchy.parent({0, run.first}).index, row);
        ASSERT_EQ(hierarchy.parent({0, run.end - 1}).index, row);
      }
      ASSERT_EQ(hierarchy.nodes(hierarchy.top()).size(), nodes);
    }
  }
}

TEST_P(AnyNodeCount, ANodeTalksToFewOthers) {
  const uint32_t nodes = GetParam();
  const Operation operation = four_mebibytes(one_rank_each(nodes));
  const Grid grid(nodes, operation.plan);
  std::vector<std::set<NodeId>> peers(nodes);
  for (NodeId node = 0; node < nodes; ++node) {
    for (uint32_t piece = 0; piece < operation.piece_count(); ++piece) {
      const NodeGroup subtree = grid.subtree(node, piece);
      ASSERT_EQ(grid.owner(subtree, piece), node);
      if (subtree == grid.hierarchy().top()) continue;
      const NodeId above = grid.owner(grid.hierarchy().parent(subtree), piece);
      peers[node].insert(above);
      peers[above].insert(node);
    }
  }
  for (const auto& some : peers) EXPECT_LE(some.size(), 32 + 2 * std::sqrt(nodes));
}

TEST_P(AnyNodeCount, EveryPieceHasOnePlaceInTheOrder) {
  const Operation operation = four_mebibytes(one_rank_each(GetParam()));
  const PieceOrder order(operation, GetParam(), GetParam() - 1);
  std::set<uint32_t> pieces;
  for (uint32_t i = 0; i < operation.piece_count(); ++i) pieces.insert(order.piece_at(i));
  EXPECT_EQ(pieces.size(), operation.piece_count());
  EXPECT_EQ(*pieces.rbegin(), operation.piece_count() - 1);
}

INSTANTIATE_TEST_SUITE_P(Sizes, AnyNodeCount,
                         testing::Values(2, 3, 7, 33, 67, 256, 997, 1000, 1024));

}  // namespace
}  // namespace lc::protocol
