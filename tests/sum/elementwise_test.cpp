#include <cmath>
#include <cstring>

#include "sum/grouping.hpp"
#include "support/hostile_values.hpp"

namespace lc::sum {
namespace {

using test::Inputs;

constexpr size_t kRanks = 5;
constexpr std::array<size_t, 5> kCounts{0, 1, 31, 64, 777};

template <typename T>
struct Pair {
  T value;
  int32_t index;
};

template <typename T>
bool beats(T a, T b, bool lowest) {
  if (std::isnan(a) || std::isnan(b)) return !std::isnan(b);
  if (a == b) return std::signbit(a) != std::signbit(b) && std::signbit(a) == lowest;
  return (a < b) == lowest;
}

template <typename T>
T canonical(T value) {
  return std::isnan(value) ? std::numeric_limits<T>::quiet_NaN() : value;
}

template <typename T>
T reference(lc_op op, T a, T b) {
  if (op == LC_MIN || op == LC_MAX) return canonical(beats(b, a, op == LC_MIN) ? b : a);
  if constexpr (std::integral<T>) {
    if (op == LC_SUM) return static_cast<T>(static_cast<uint64_t>(a) + static_cast<uint64_t>(b));
    if (op == LC_BIT_AND) return a & b;
    if (op == LC_BIT_OR) return a | b;
    if (op == LC_BIT_XOR) return a ^ b;
  }
  if (op == LC_LOGICAL_AND) return a != 0 && b != 0;
  if (op == LC_LOGICAL_OR) return a != 0 || b != 0;
  return (a != 0) != (b != 0);
}

class Elementwise : public OnEveryTarget {
 protected:
  template <typename T>
  Inputs<T> draw(size_t count) {
    if constexpr (std::floating_point<T>) {
      const auto hostility = count % 2 == 0 ? test::Hostility::kZeros : test::Hostility::kSpecials;
      return test::hostile_inputs<T>(hostility, kRanks, count, random_());
    }
    Inputs<T> inputs(kRanks, std::vector<T>(count));
    for (std::vector<T>& input : inputs) {
      for (T& value : input) value = static_cast<T>(random_() % 2 == 0 ? random_() : random_() % 2);
    }
    return inputs;
  }

  template <typename T>
  void expect_result(Reduction reduction, const Inputs<T>& inputs, const std::vector<T>& expected) {
    const OwnedOperand result =
        reduced_along_random_tree(reduction, expected.size(), raw_operands(inputs), random_);
    EXPECT_TRUE(std::ranges::equal(result.bytes(), std::as_bytes(std::span(expected))))
        << name_of(reduction.op) << " of " << expected.size() << " " << name_of(reduction.type);
  }

  template <typename T>
  void check_numbers(lc_type type, lc_op op) {
    ASSERT_EQ(element_bytes(type), sizeof(T));
    for (const size_t count : kCounts) {
      const Inputs<T> inputs = draw<T>(count);
      std::vector<T> expected = inputs[0];
      for (const std::vector<T>& input : std::span(inputs).subspan(1)) {
        for (size_t i = 0; i < count; ++i) expected[i] = reference(op, expected[i], input[i]);
      }
      expect_result({type, op}, inputs, expected);
    }
  }

  template <typename T>
  void check_pairs(lc_type type, lc_op op, size_t count) {
    ASSERT_EQ(element_bytes(type), sizeof(Pair<T>));
    const Inputs<T> values = draw<T>(count);
    Inputs<Pair<T>> inputs(kRanks, std::vector<Pair<T>>(count));
    std::vector<Pair<T>> expected(count);
    for (size_t i = 0; i < count; ++i) {
      Pair<T>& best = expected[i];
      std::memset(&best, 0, sizeof best);
      for (size_t rank = 0; rank < kRanks; ++rank) {
        Pair<T>& pair = inputs[rank][i];
        std::memset(&pair, 0xee, sizeof pair);
        pair.value = values[rank][i];
        pair.index = static_cast<int32_t>(random_());
        const bool wins = beats(pair.value, best.value, op == LC_MINLOC);
        const bool loses = beats(best.value, pair.value, op == LC_MINLOC);
        if (rank > 0 && !wins && (loses || pair.index > best.index)) continue;
        best.value = canonical(pair.value);
        best.index = pair.index;
      }
    }
    expect_result({type, op}, inputs, expected);
  }
};
LC_ON_EVERY_TARGET(Elementwise);

TEST_P(Elementwise, Integers) {
  for (const lc_op op : {LC_SUM, LC_MIN, LC_MAX, LC_BIT_AND, LC_BIT_OR, LC_BIT_XOR, LC_LOGICAL_AND,
                         LC_LOGICAL_OR, LC_LOGICAL_XOR}) {
    check_numbers<int32_t>(LC_INT32, op);
    check_numbers<uint32_t>(LC_UINT32, op);
    check_numbers<int64_t>(LC_INT64, op);
    check_numbers<uint64_t>(LC_UINT64, op);
    check_numbers<int16_t>(LC_INT16, op);
    check_numbers<uint16_t>(LC_UINT16, op);
    check_numbers<int8_t>(LC_INT8, op);
    check_numbers<uint8_t>(LC_BYTE, op);
  }
}

TEST_P(Elementwise, FloatExtremes) {
  for (const lc_op op : {LC_MIN, LC_MAX}) {
    check_numbers<double>(LC_FLOAT64, op);
    check_numbers<float>(LC_FLOAT32, op);
  }
}

TEST_P(Elementwise, Locations) {
  for (const lc_op op : {LC_MINLOC, LC_MAXLOC}) {
    for (const size_t count : kCounts) {
      check_pairs<double>(LC_FLOAT64_INDEX, op, count);
      check_pairs<float>(LC_FLOAT32_INDEX, op, count);
      check_pairs<int32_t>(LC_INT32_INDEX, op, count);
      check_pairs<int64_t>(LC_INT64_INDEX, op, count);
    }
  }
}

TEST_P(Elementwise, AnIndexThatIsAFloatBreaksTiesAsOne) {
  // Value and index take turns. The indices are negative, fractional and beyond any integer.
  const auto check = [this]<typename T>(lc_type type, T huge) {
    using Two = std::array<T, 2>;
    const Inputs<Two> inputs{{{1, -1}, {2, 0.75}, {3, huge}, {4, 9}},
                             {{1, -2}, {2, 0.25}, {3, 2 * huge}, {5, 8}},
                             {{1, 3}, {2, 0.5}, {-3, 3 * huge}, {6, 7}}};
    expect_result<Two>({type, LC_MINLOC}, inputs, {{1, -2}, {2, 0.25}, {-3, 3 * huge}, {4, 9}});
    expect_result<Two>({type, LC_MAXLOC}, inputs, {{1, -2}, {2, 0.25}, {3, huge}, {6, 7}});
  };
  check(LC_FLOAT64_PAIR, 1e300);
  check(LC_FLOAT32_PAIR, 1e30F);
}

TEST_P(Elementwise, ASingleOperandIsMadeCanonical) {
  using Limits = std::numeric_limits<double>;
  expect_result<double>({LC_FLOAT64, LC_MAX}, {{-Limits::signaling_NaN()}}, {Limits::quiet_NaN()});
  expect_result<int32_t>({LC_INT32, LC_LOGICAL_OR}, {{-7, 0}}, {1, 0});
  expect_result<int32_t>({LC_INT32, LC_LOGICAL_XOR}, {{256, 0}}, {1, 0});
}

TEST_P(Elementwise, PlainSumsAddInTheOrderGiven) {
  const Reduction plain{LC_FLOAT64, LC_SUM, false};
  Inputs<double> inputs;
  for (const double term : {1.0, 1e100, 3.0, 4.0, 5.0, 6.0, 7.0, 8.0, -1e100, 2.0})
    inputs.emplace_back(99, term);
  const OwnedOperand total = combined(plain, 99, raw_operands(inputs), Form::kPartial);
  EXPECT_EQ(elements_of<double>(total), std::vector(99, 2.0));
}

TEST_P(Elementwise, ManyLongOperandsAllCountOnce) {
  constexpr size_t kCount = 17'001;
  for (const uint64_t ranks : {8, 9, 16, 17, 30}) {
    Inputs<uint64_t> inputs(ranks, std::vector<uint64_t>(kCount));
    std::vector<uint64_t> expected(kCount);
    for (std::vector<uint64_t>& input : inputs) {
      for (size_t i = 0; i < kCount; ++i) expected[i] += input[i] = random_();
    }
    const OwnedOperand total = combined({LC_UINT64}, kCount, raw_operands(inputs), Form::kRaw);
    EXPECT_EQ(elements_of<uint64_t>(total), expected) << ranks << " ranks";
  }
}

TEST_P(Elementwise, WrongSizesAndUndefinedReductionsAreRefused) {
  const Bytes in(16);
  Bytes out(16);
  const std::array operand{Operand{Form::kPartial, in}};
  EXPECT_EQ(combine({LC_INT32, LC_SUM}, 4, operand, Form::kRaw, out), 16U);
  EXPECT_FALSE(combine({LC_INT32, LC_SUM}, 3, operand, Form::kRaw, out));
  EXPECT_FALSE(combine({LC_INT32, LC_SUM}, 4, operand, Form::kPartial, std::span(out).first(15)));
  EXPECT_FALSE(combine({LC_INT32, LC_SUM}, 4, {}, Form::kRaw, out));
  EXPECT_FALSE(combine({LC_INT32, LC_MINLOC}, 4, operand, Form::kRaw, out));
  EXPECT_FALSE(combine({LC_FLOAT32, LC_BIT_OR}, 4, operand, Form::kRaw, out));
  EXPECT_FALSE(combine({LC_INT32_INDEX, LC_SUM}, 2, operand, Form::kRaw, out));
  EXPECT_FALSE(combine({LC_INT32, static_cast<lc_op>(12)}, 4, operand, Form::kRaw, out));
  EXPECT_FALSE(combine({static_cast<lc_type>(LC_UINT16 + 1), LC_SUM}, 4, operand, Form::kRaw, out));
}

TEST_P(Elementwise, TheKernelSetIsTheOneAskedFor) {
  const bool portable = GetParam() == HWY_SCALAR || GetParam() == HWY_EMU128;
  EXPECT_EQ(kernel_set() == "portable", portable);
  EXPECT_EQ(kernel_set() == "AVX2", GetParam() == HWY_AVX2);
  EXPECT_EQ(kernel_set() == "AVX-512", GetParam() == HWY_AVX3);
}

}  // namespace
}  // namespace lc::sum
