#include "protocol/commit/small_sum.hpp"

#include <gtest/gtest.h>

namespace lc::protocol {
namespace {

Operation operation_of(Kind kind, lc_type type, uint32_t count) {
  return {.call = {count, 0, kind, static_cast<uint8_t>(type), LC_SUM}, .count = count};
}

Bytes partial_of(const std::vector<double>& values) {
  const sum::Operand input{sum::Form::kRaw, std::as_bytes(std::span(values))};
  Bytes partial(sum::partial_capacity_bytes({}, values.size(), 1));
  partial.resize(
      sum::combine({}, values.size(), {&input, 1}, sum::Form::kPartial, partial).value());
  return partial;
}

TEST(SmallSum, IsExactHoweverManyAddendsWaitAndWhoeverAsksBetween) {
  SmallSum total;
  for (const uint32_t count : {1, 3, 200}) {
    for (const int pairs : {0, 1, 7, 8, 40}) {
      total.restart(operation_of(Kind::kAllreduce, LC_FLOAT64, count));
      ASSERT_TRUE(total.add(partial_of(std::vector(count, 0.1)), 1));
      for (int i = 0; i < 2 * pairs; ++i) {
        ASSERT_TRUE(total.add(partial_of(std::vector(count, i < pairs ? 1e30 : -1e30)), 1));
        ASSERT_TRUE(i != 20 || total.partial());
      }
      Bytes result;
      ASSERT_TRUE(total.round(result));
      const std::vector expected(count, 0.1);
      EXPECT_TRUE(std::ranges::equal(result, std::as_bytes(std::span(expected))));
      EXPECT_EQ(total.ranks(), 1 + 2 * pairs);
    }
  }
}

// In a broadcast, an empty partial would stand for zeros.
TEST(SmallSum, AMalformedAddendLeavesNoSum) {
  SmallSum total(operation_of(Kind::kBroadcast, LC_BYTE, 8));
  ASSERT_TRUE(total.add(Bytes(8, std::byte{1}), 1));
  std::ignore = total.add(Bytes(5, std::byte{1}), 1);
  Bytes result;
  EXPECT_FALSE(total.round(result));
  EXPECT_FALSE(total.partial());
  EXPECT_FALSE(total.add(Bytes(8, std::byte{1}), 1));
  EXPECT_FALSE(total.round(result));
}

}  // namespace
}  // namespace lc::protocol
