#include "workload/inputs.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <set>

namespace lc::workload {
namespace {

template <typename Function>
double mean_over_slots(const Function& function) {
  constexpr int kSlots = 200'000;
  double sum = 0;
  for (int slot = 0; slot < kSlots; ++slot) sum += function(slot);
  return sum / kSlots;
}

TEST(Inputs, ForcesAreStandardNormal) {
  const Inputs inputs(DataKind::kForces, 1);
  const auto moment = [&](int power) {
    return mean_over_slots([&](int slot) { return std::pow(inputs.draw(3, slot), power); });
  };
  EXPECT_NEAR(moment(1), 0, 0.01);
  EXPECT_NEAR(moment(2), 1, 0.01);
  EXPECT_NEAR(moment(4), 3, 0.1);
}

TEST(Inputs, WideValuesAreLogUniformOverTwentyFourDecades) {
  const Inputs inputs(DataKind::kWide, 1);
  const auto decade = [&](int slot) { return std::log10(std::abs(inputs.draw(0, slot))); };
  EXPECT_EQ(mean_over_slots([&](int slot) { return std::abs(decade(slot)) > 12; }), 0);
  EXPECT_NEAR(mean_over_slots([&](int slot) { return decade(slot) > 6; }), 0.25, 0.01);
  EXPECT_NEAR(mean_over_slots([&](int slot) { return inputs.draw(0, slot) < 0; }), 0.5, 0.01);
}

TEST(Inputs, CancellingPairsLeaveLittle) {
  const Inputs inputs(DataKind::kCancelling, 1);
  const auto left_by = [&](Rank a, Rank b) {
    return mean_over_slots(
        [&](int at) { return std::abs(inputs.draw(a, at) + inputs.draw(b, at)); });
  };
  EXPECT_NEAR(left_by(4, 5), 1.13, 0.02);
  EXPECT_GT(left_by(5, 6), 1e11);
}

TEST(Inputs, SparseElementsAreNonZeroOnTwoPercentOfRanks) {
  const Inputs inputs(DataKind::kSparse, 1);
  EXPECT_NEAR(mean_over_slots([&](int rank) { return inputs.draw(rank, 7) != 0; }), 0.02, 0.002);
}

TEST(InputRing, WritesTheElementsOfEachStep) {
  const Inputs inputs(DataKind::kForces, 5);
  const InputRing ring(inputs, 2);
  std::vector<double> vector(2 * kRingSlots + 5);
  for (const uint64_t step : {0, 1, 999'999}) {
    ring.write_vector(step, vector);
    for (size_t i = 0; i < vector.size(); ++i) ASSERT_EQ(vector[i], inputs.element(2, step, i));
    EXPECT_EQ(ring.scalar(step), inputs.scalar(2, step));
  }
}

TEST(InputRing, OwnedDataFillsTheBlocksOfARankAndItsNeighbours) {
  for (const auto& [ranks, count] : {std::pair{1U, 9U}, {2, 9}, {12, 5}, {12, 100}, {27, 1000}}) {
    const Inputs inputs({.ranks = ranks, .vector_bytes = 8 * count, .data = DataKind::kOwned});
    const NeighbourGrid grid(ranks);
    std::vector<std::multiset<double>> terms(count);
    for (Rank rank = 0; rank < ranks; ++rank) {
      std::set<Rank> owners{rank};
      for (size_t way = 0; way < NeighbourGrid::kDirections; ++way)
        owners.insert(grid.destination(rank, way));
      const InputRing ring(inputs, rank);
      std::vector<double> vector(count, 1);
      ring.write_vector(3, vector);
      EXPECT_EQ(ring.scalar(3), inputs.scalar(rank, 3));
      for (size_t i = 0; i < count; ++i) {
        ASSERT_EQ(vector[i], inputs.element(rank, 3, i));
        ASSERT_EQ(vector[i] != 0, owners.contains(inputs.ownership()->owner_of(i)));
        if (vector[i] != 0) terms[i].insert(vector[i]);
      }
    }
    for (size_t i = 0; i < count; ++i) {
      std::multiset<double> of_rings;
      for (uint32_t ring = 0; ring < inputs.rings(ranks); ++ring)
        of_rings.insert(inputs.draw(ring, vector_slot(3, i)));
      ASSERT_EQ(terms[i], of_rings);
    }
  }
}

TEST(InputRing, StartsAnewInEveryStep) {
  std::set<uint32_t> starts;
  for (uint32_t step = 0; step < kRingSlots; ++step) starts.insert(vector_slot(step, 0));
  EXPECT_EQ(starts.size(), kRingSlots);
}

TEST(Inputs, HaloBlocksDifferByRankStepAndDirection) {
  std::set<Bytes> blocks;
  for (int bits = 0; bits < 8; ++bits) {
    Bytes block(13);
    Inputs(DataKind::kForces, 1).write_halo(bits & 1, bits & 2, bits & 4, block);
    blocks.insert(Bytes(block.begin() + 8, block.end()));
  }
  EXPECT_EQ(blocks.size(), 8);
}

}  // namespace
}  // namespace lc::workload
