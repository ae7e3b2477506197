// Averages in every format, and the reductions of 16-bit floats.

#include "support/float_formats.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <numeric>

#include "sum/grouping.hpp"

namespace lc::sum {
namespace {

using test::FloatData;
using test::FloatFormat;
using test::kFloatFormats;
using Numbers = std::vector<uint64_t>;
using Inputs = test::Inputs<uint64_t>;

constexpr FloatFormat kFloat16 = kFloatFormats[0];
constexpr FloatFormat kBFloat16 = kFloatFormats[1];

class FloatFormats : public OnEveryTarget {
 protected:
  // Empty if it is in doubt.
  Numbers reduced(FloatFormat format, lc_op op, const Inputs& inputs,
                  Truncation truncation = Truncation::kNever) {
    test::Inputs<std::byte> raws;
    for (const Numbers& input : inputs) raws.push_back(format.to_bytes(input));
    const Reduction reduction{format.type, op, true, truncation,
                              static_cast<uint32_t>(raws.size())};
    return format.from_bytes(elements_of<std::byte>(
        reduced_along_random_tree(reduction, inputs[0].size(), raw_operands(raws), random_)));
  }

  // The expected value is written by hand, so this checks the oracle too.
  void check_known(FloatFormat format, lc_op op, const std::vector<double>& terms, double result) {
    SCOPED_TRACE(
        fmt::format("{} of {}: {}", name_of(op), name_of(format.type), fmt::join(terms, " ")));
    for (const size_t count : {1, 300}) {
      Inputs inputs;
      for (const double term : terms) inputs.emplace_back(count, format.bits_of(term));
      const Numbers expected(count, format.bits_of(result));
      EXPECT_EQ(test::exact_reduction(format, op, inputs), expected);
      for (int tree = 0; tree < 4; ++tree) EXPECT_EQ(reduced(format, op, inputs), expected);
    }
  }

  // Returns whether the result was certain.
  bool check_drawn(FloatFormat format, lc_op op, FloatData data, Truncation truncation) {
    const size_t ranks = data == FloatData::kNearTies ? 6 : 1 + random_() % (2 << random_() % 5);
    const size_t count = 1 + random_() % (random_() % 2 == 0 ? 12 : 600);
    const Inputs inputs = test::draw_floats(format, data, op, ranks, count, random_());
    const Numbers result = reduced(format, op, inputs, truncation);
    if (result.empty() && truncation == Truncation::kWanted) return false;
    EXPECT_EQ(result, test::exact_reduction(format, op, inputs))
        << name_of(op) << " of " << name_of(format.type) << ", data " << static_cast<int>(data);
    return true;
  }
};
LC_ON_EVERY_TARGET(FloatFormats);

TEST_P(FloatFormats, CornersFollowTheContract) {
  EXPECT_EQ(kFloat16.value_of(0x7bff), 65504);
  EXPECT_EQ(kBFloat16.value_of(0xc049), -3.140625);
  for (const FloatFormat format : kFloatFormats) {
    const double max = format.value_of(format.infinity() - 1);
    const double tiny = format.value_of(1);
    const double ulp = std::ldexp(1, -format.fraction_bits);
    const double half_top_ulp = std::ldexp(ulp, format.bias() - 1);
    check_known(format, LC_SUM, {1, ulp / 2}, 1);
    check_known(format, LC_SUM, {1, ulp / 2, tiny}, 1 + ulp);  // By way of float, 1.
    check_known(format, LC_SUM, {max, half_top_ulp}, INFINITY);
    check_known(format, LC_SUM, {max, half_top_ulp, -tiny}, max);
    check_known(format, LC_AVG, {max, max, max}, max);  // Although the sum overflows.
    check_known(format, LC_AVG, {2, 1, 3 * ulp / 2}, 1);
    check_known(format, LC_AVG, {4, 1, 5 * ulp / 2, tiny, 0}, 1 + ulp);
    check_known(format, LC_AVG, {tiny, 0}, 0.0);
    check_known(format, LC_AVG, {tiny, tiny, 0}, tiny);
    check_known(format, LC_AVG, {3 * tiny, 0}, 2 * tiny);
    check_known(format, LC_AVG, {-tiny, 0, 0}, -0.0);
    check_known(format, LC_AVG, {-1, 1, -0.0}, 0.0);
    check_known(format, LC_AVG, {-0.0, -0.0}, -0.0);
    check_known(format, LC_AVG, {-INFINITY, max}, -INFINITY);
    check_known(format, LC_AVG, {-INFINITY, INFINITY}, NAN);
  }
}

TEST_P(FloatFormats, SumsAndAveragesMatchTheOracle) {
  for (const FloatFormat format : kFloatFormats) {
    for (const FloatData data : test::kFloatData) {
      for (int round = 0; round < 40 && !HasFailure(); ++round)
        check_drawn(format, round % 2 == 0 ? LC_AVG : LC_SUM, data, Truncation::kNever);
    }
  }
}

TEST_P(FloatFormats, TruncationNeverChangesAResult) {
  int in_doubt = 0;
  for (const FloatFormat format : kFloatFormats) {
    for (const FloatData data : test::kFloatData) {
      for (int round = 0; round < 30 && !HasFailure(); ++round) {
        if (!check_drawn(format, round % 3 != 0 ? LC_AVG : LC_SUM, data, Truncation::kWanted))
          ++in_doubt;
      }
    }
  }
  EXPECT_GT(in_doubt, 20);
  EXPECT_LT(in_doubt, 360);
}

// The slack over the ranks rounds to zero, so the sign is all that is left to get wrong.
TEST_P(FloatFormats, ATruncatedAverageKeepsMinusZero) {
  const FloatFormat format = kFloatFormats[2];
  const Reduction reduction{format.type, LC_AVG, true, Truncation::kWanted, 1 << 20};
  test::Inputs<std::byte> raws(9, format.to_bytes(Numbers(64, format.sign())));
  for (const auto& [rank, value] : {std::pair{0, 0x1p-74}, std::pair{1, 0x1p-149}}) {
    Numbers numbers(64, format.bits_of(value));
    numbers[0] = format.sign();
    raws[rank] = format.to_bytes(numbers);
  }
  const OwnedOperand partial = combined(reduction, 64, raw_operands(raws), Form::kPartial);
  Numbers expected(64, format.bits_of(0x1p-94));
  expected[0] = format.sign();
  const OwnedOperand total = combined(reduction, 64, {&partial, 1}, Form::kRaw);
  EXPECT_EQ(format.from_bytes(elements_of<std::byte>(total)), expected);
}

TEST_P(FloatFormats, EverySixteenBitNumberIsReadAndOrderedRightly) {
  for (const FloatFormat format : {kFloat16, kBFloat16}) {
    Inputs inputs(2, Numbers(1 << 16));
    for (Numbers& input : inputs) std::iota(input.begin(), input.end(), 0);
    EXPECT_EQ(reduced(format, LC_AVG, inputs), test::exact_reduction(format, LC_SUM, {inputs[0]}));

    std::ranges::shuffle(inputs[1], random_);
    std::ranges::iter_swap(&inputs[1][0], std::ranges::find(inputs[1], format.sign()));
    const Numbers least = reduced(format, LC_MIN, inputs);
    const Numbers greatest = reduced(format, LC_MAX, inputs);
    for (size_t i = 0; i < least.size(); ++i) {
      double a = format.value_of(inputs[0][i]);
      double b = format.value_of(inputs[1][i]);
      if (std::isnan(a) || std::isnan(b)) a = b = NAN;
      if (b < a || (b == a && std::signbit(b))) std::swap(a, b);
      ASSERT_EQ(least[i], format.bits_of(a)) << i;
      ASSERT_EQ(greatest[i], format.bits_of(b)) << i;
    }
  }
}

}  // namespace
}  // namespace lc::sum
