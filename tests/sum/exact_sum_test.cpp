#include <fmt/format.h>

#include <cmath>

#include "sum/block.hpp"
#include "sum/grouping.hpp"
#include "support/hostile_values.hpp"

#ifdef __x86_64__
#include <xmmintrin.h>
#endif

namespace lc::sum {
namespace {

using test::Hostility;
using test::Inputs;

template <typename T>
constexpr Reduction kSum{sizeof(T) == 8 ? LC_FLOAT64 : LC_FLOAT32, LC_SUM};

class ExactSum : public OnEveryTarget {
 protected:
  template <typename T>
  std::vector<T> sum(const Inputs<T>& inputs) {
    return elements_of<T>(
        reduced_along_random_tree(kSum<T>, inputs[0].size(), raw_operands(inputs), random_));
  }

  template <typename T>
  void check(const Inputs<T>& inputs, int trees = 2) {
    const std::vector<T> expected = test::exact_sum(inputs);
    const OwnedOperand at_once =
        combined(kSum<T>, expected.size(), raw_operands(inputs), Form::kRaw);
    ASSERT_EQ(test::first_difference(elements_of<T>(at_once), expected), "");
    for (int tree = 0; tree < trees; ++tree) {
      ASSERT_EQ(test::first_difference(sum(inputs), expected), "");
    }
  }

  template <typename T>
  void check_hostile(Hostility hostility, size_t ranks, size_t count) {
    const uint64_t seed = random_();
    SCOPED_TRACE(fmt::format("{}-byte floats, hostility {}, {} ranks, {} elements, seed {}",
                             sizeof(T), static_cast<int>(hostility), ranks, count, seed));
    check(test::hostile_inputs<T>(hostility, ranks, count, seed));
  }

  // The expected value is written by hand, so this checks the oracle too.
  template <typename T>
  void check_known(const std::vector<T>& terms, T total) {
    for (const size_t count : {1, 19, 600}) {
      Inputs<T> inputs;
      for (const T term : terms) inputs.emplace_back(count, term);
      ASSERT_EQ(test::first_difference(test::exact_sum(inputs), std::vector(count, total)), "");
      check(inputs, 8);
    }
  }

  template <typename T>
  void check_corners() {
    using Limits = std::numeric_limits<T>;
    const T inf = Limits::infinity();
    const T max = Limits::max();
    const T tiny = Limits::denorm_min();
    const T ulp = Limits::epsilon();
    const T half_top_ulp = std::ldexp(ulp, Limits::max_exponent - 2);
    check_known<T>({-0.0, -0.0, -0.0}, -0.0);
    check_known<T>({-0.0, 0.0, -0.0}, 0.0);
    check_known<T>({-1, 1, -0.0}, 0.0);
    check_known<T>({inf, -max, -max}, inf);
    check_known<T>({inf, 1, -inf}, Limits::quiet_NaN());
    check_known<T>({-Limits::signaling_NaN()}, Limits::quiet_NaN());
    check_known<T>({max, max, max, -max, -max}, max);
    check_known<T>({max, max, tiny, -max, -max}, tiny);
    check_known<T>({-max, -half_top_ulp}, -inf);
    check_known<T>({max, half_top_ulp, -tiny}, max);
    check_known<T>({Limits::min(), -tiny}, std::nextafter(Limits::min(), T{0}));
    check_known<T>({1, ulp / 2}, 1);
    check_known<T>({1, ulp / 2, tiny}, 1 + ulp);
    check_known<T>({1 + ulp, ulp / 2}, 1 + 2 * ulp);
    check_known<T>({1 + ulp, ulp / 2, -tiny}, 1 + ulp);
    check_known<T>({-1, ulp / 4, tiny}, -1 + ulp / 2);
  }
};
LC_ON_EVERY_TARGET(ExactSum);

TEST_P(ExactSum, CornersFollowTheContract) {
  check_corners<double>();
  check_corners<float>();
}

TEST_P(ExactSum, HostileValuesMatchTheOracle) {
  for (const Hostility hostility : test::kHostilities) {
    for (int round = 0; round < 60 && !HasFailure(); ++round) {
      const size_t ranks = 1 + random_() % (round % 4 == 0 ? 40 : 6);
      const size_t count = 1 + random_() % (round % 3 == 0 ? 12 : 900);
      check_hostile<double>(hostility, ranks, count);
      check_hostile<float>(hostility, ranks, count);
    }
  }
}

TEST_P(ExactSum, EveryLengthWorks) {
  for (size_t count = 0; count <= 530 && !HasFailure(); ++count) {
    check_hostile<double>(Hostility::kPatchwork, 5, count);
    check_hostile<float>(Hostility::kPatchwork, 5, count);
  }
}

TEST_P(ExactSum, TheWorkloadsDataMatchesTheOracle) {
  for (const std::string_view name : workload::kDataKindNames) {
    for (const size_t ranks : {2, 7, 16, 300}) {
      SCOPED_TRACE(fmt::format("{} ranks of {}", ranks, name));
      check(workload_inputs<double>(*workload::data_kind_named(name), ranks, 1003, random_()));
      check(workload_inputs<float>(*workload::data_kind_named(name), ranks, 1003, random_()));
    }
  }
}

// Whatever is truncated on the way, a result is either the exact sum's or in doubt.
TEST_P(ExactSum, TruncationNeverChangesAResult) {
  int certain = 0;
  int in_doubt = 0;
  const auto check_truncated = [&]<typename T>(T /*type*/, Hostility hostility) {
    const size_t count = 1 + random_() % (random_() % 4 == 0 ? 600 : 12);
    const Inputs<T> inputs =
        test::hostile_inputs<T>(hostility, 2 + random_() % 30, count, random_());
    Reduction reduction = kSum<T>;
    reduction.truncation = Truncation::kWanted;
    const std::vector<T> result =
        elements_of<T>(reduced_along_random_tree(reduction, count, raw_operands(inputs), random_));
    ++(result.empty() ? in_doubt : certain);
    if (!result.empty()) {
      EXPECT_EQ(test::first_difference(result, test::exact_sum(inputs)), "");
    }
  };
  for (int round = 0; round < 100 && !HasFailure(); ++round) {
    for (const Hostility hostility : test::kHostilities) {
      check_truncated(0.0, hostility);
      check_truncated(0.0F, hostility);
    }
  }
  EXPECT_GT(certain, 1000);
  EXPECT_GT(in_doubt, 100);
}

// Each part drops almost a whole unit, and only all of those together reach over the tie.
TEST_P(ExactSum, TheSlackOfEveryTruncatedPartCounts) {
  const Reduction truncating{.truncation = Truncation::kWanted};
  constexpr size_t kParts = 64;
  for (const int short_by : {1, 31, 63, 200}) {
    std::vector<OwnedOperand> parts;
    for (size_t part = 0; part < kParts; ++part) {
      Inputs<double> inputs(5, std::vector(8, 0.0));
      inputs[0] = std::vector(8, part % 2 == 0 ? 1.5 : -1.5);
      inputs[1] = std::vector(8, 0x1.fffffffffffffp-87);
      parts.push_back(combined(truncating, 8, raw_operands(inputs), Form::kPartial));
    }
    const Inputs<double> rest{std::vector(8, 1.0), std::vector(8, 0x1p-53 - short_by * 0x1p-86)};
    for (OwnedOperand& raw : raw_operands(rest)) parts.push_back(std::move(raw));
    EXPECT_EQ(elements_of<double>(combined(truncating, 8, parts, Form::kRaw)),
              std::vector(short_by < 64 ? 0 : 8, 1.0));
    EXPECT_THROW(combined({}, 8, parts, Form::kRaw), std::bad_optional_access);
  }
}

// Runs of +0 are skipped unread, and must still take the sign off another rank's -0.
TEST_P(ExactSum, RunsOfZerosAmongAnythingMatchTheOracle) {
  const auto check_runs = [&]<typename T>(T /*type*/, Hostility hostility) {
    Inputs<T> inputs = test::hostile_inputs<T>(hostility, 1 + random_() % 10, 3000, random_());
    for (std::vector<T>& input : inputs) {
      for (size_t first = 0; first < input.size();) {
        const size_t count = std::min<size_t>(random_() % 1200, input.size() - first);
        if (const auto choice = random_() % 8; choice > 0)
          std::fill_n(&input[first], count, choice == 1 ? -T{0} : T{0});
        first += count;
      }
    }
    check(inputs, 4);
  };
  for (const Hostility hostility : test::kHostilities) {
    for (int round = 0; round < 4; ++round) {
      check_runs(0.0, hostility);
      check_runs(0.0F, hostility);
    }
  }
}

// Each block's range of bits is guessed from the one before. Here it is just inside or just outside
// every edge that the limbs may have had.
TEST_P(ExactSum, ABlockMayBeUnlikeTheOneBefore) {
  constexpr size_t kCount = 2 * kBlockElements;
  for (int exponent = -110; exponent <= 60; ++exponent) {
    for (const double sign : {1.0, -1.0}) {
      Inputs<double> inputs(3, std::vector(kCount, sign * std::nextafter(2.0, 0.0)));
      for (std::vector<double>& input : inputs) input.back() = std::ldexp(input.back(), exponent);
      check(inputs, 4);
    }
  }
}

// Every term has the same, largest, digits, at every alignment to the limbs, near overflow or not.
TEST_P(ExactSum, VeryManyOperandsInOneCallDoNotOverflowALimb) {
  constexpr size_t kRanks = 70'000;
  constexpr size_t kCount = 48;
  for (const int exponent : {0, 950}) {
    std::vector<double> input(kCount);
    for (size_t i = 0; i < kCount; ++i) input[i] = std::ldexp(0x1.fffff7fffffffp0, exponent + i);
    std::vector<double> expected = input;
    for (double& total : expected) total *= kRanks;  // Exact, and rounded once.

    const std::vector<OwnedOperand> pair = raw_operands<double>({input, input});
    const OwnedOperand partial = combined(kSum<double>, kCount, pair, Form::kPartial);
    for (const OwnedOperand& operand : {pair[0], partial}) {
      const std::vector operands(kRanks / operand.ranks, operand);
      const OwnedOperand total = combined(kSum<double>, kCount, operands, Form::kRaw);
      EXPECT_EQ(test::first_difference(elements_of<double>(total), expected), "");
    }
  }
}

#ifdef __x86_64__
TEST_P(ExactSum, TheCallersEnvironmentIsIgnoredAndKept) {
  constexpr unsigned kDefault = 0x1f80;
  constexpr unsigned kFlushSubnormals = 0x8040;
  constexpr unsigned kEveryTrap = 0;
  for (const unsigned modes : {kDefault, kDefault | _MM_ROUND_UP, kDefault | _MM_ROUND_DOWN,
                               kDefault | _MM_ROUND_TOWARD_ZERO | _MM_EXCEPT_DIV_ZERO,
                               kDefault | kFlushSubnormals, kEveryTrap}) {
    for (const Hostility hostility : test::kHostilities) {
      for (const size_t count : {2, 200}) {
        const auto doubles = test::hostile_inputs<double>(hostility, 6, count, random_());
        const auto floats = test::hostile_inputs<float>(hostility, 6, count, random_());
        _mm_setcsr(modes);
        const std::vector<double> double_sums = sum(doubles);
        const std::vector<float> float_sums = sum(floats);
        const unsigned modes_after = _mm_getcsr();
        _mm_setcsr(kDefault);
        EXPECT_EQ(modes_after, modes);
        EXPECT_EQ(test::first_difference(double_sums, test::exact_sum(doubles)), "");
        EXPECT_EQ(test::first_difference(float_sums, test::exact_sum(floats)), "");
      }
    }
  }
}
#endif

}  // namespace
}  // namespace lc::sum
