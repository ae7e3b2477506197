#include "protocol/plan/planner.hpp"

#include <gtest/gtest.h>

#include "protocol/plan/shape_rule.hpp"

namespace lc::protocol {
namespace {

// Equal operations, each rounded up, once left a single element for the last of 8,193.
TEST(Planner, EveryOperationOfALongVectorIsBulk) {
  const std::vector<uint32_t> nodes{0, 0, 1};
  const Layout layout(nodes);
  for (const lc_type type : {LC_FLOAT64, LC_FLOAT32, LC_BYTE}) {
    const uint64_t most = kOperationBytes / sum::element_bytes(type);
    for (const uint64_t count : {most + 1, 2 * most - 1, 2 * most + 1, most * most / 64 + 1}) {
      const Call call{count, 0, Kind::kAllreduce, static_cast<uint8_t>(type), LC_SUM, true};
      uint64_t operations = 0;
      for (uint64_t first = 0; first < count; ++operations) {
        const Operation operation = plan_operation(call, first, layout, {});
        ASSERT_TRUE(operation.is_bulk()) << "at element " << first << " of " << count;
        ASSERT_LE(operation.count, std::min(most, count - first));
        first += operation.count;
      }
      EXPECT_EQ(operations, ceil_div(count, most));
    }
  }
}

// Before anything has been measured.
uint32_t scripted_pieces(uint32_t nodes, uint32_t ranks, uint64_t bytes) {
  std::vector<uint32_t> labels;
  for (uint32_t node = 0; node < nodes; ++node) labels.insert(labels.end(), ranks, node);
  const Call call{bytes / sizeof(double), 0, Kind::kAllreduce, LC_FLOAT64, LC_SUM};
  return plan_operation(call, 0, Layout(labels), {.scripted = {.long_sums = true}}).piece_count();
}

TEST(Planner, AScriptsFirstSumHasAPieceForEveryNodeAndThenForEveryRank) {
  EXPECT_EQ(scripted_pieces(8, 2, 30'000), 8);
  EXPECT_EQ(scripted_pieces(4, 8, kMiB), 4 * 8);
  EXPECT_EQ(scripted_pieces(16, 2, 4 * kMiB), 16 * 2);
  EXPECT_EQ(scripted_pieces(3, 2, 3 * kMiB), 4 * 3 * 2);
}

TEST(Planner, AScriptOnOneNodeHasPiecesThatFitACache) {
  EXPECT_EQ(scripted_pieces(1, 32, 4 * kMiB), 4 * kMiB / (32 * kKiB));
}

TEST(Planner, AScriptsPiecesAreShortOnlyOnASlowLink) {
  using namespace std::chrono_literals;
  const std::vector<uint32_t> labels{0, 0, 1, 1, 2, 2, 3, 3};
  const Tuning tuning{.scripted = {.long_sums = true}};
  const Call call{4 * kMiB / sizeof(double), 0, Kind::kAllreduce, LC_FLOAT64, LC_SUM};
  const auto piece_bytes = [&](Duration exposed) {
    Shapes shapes{};
    shapes[size_class(4 * kMiB)] = choose_shape(4 * kMiB, {50us, exposed, true}, {}, 4, tuning);
    return 4 * kMiB / plan_operation(call, 0, Layout(labels), tuning, {}, shapes).piece_count();
  };
  EXPECT_EQ(piece_bytes(10ms), 128 * kKiB);
  EXPECT_EQ(piece_bytes(150ms), 32 * kKiB);
}

}  // namespace
}  // namespace lc::protocol
