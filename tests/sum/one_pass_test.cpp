// The edges of one_pass_kernels-inl.hpp: whole blocks of doubles whose bits fit two limbs, or
// nearly do.

#include <fmt/format.h>

#include <cmath>

#include "sum/block.hpp"
#include "sum/grouping.hpp"

namespace lc::sum {
namespace {

using Inputs = test::Inputs<double>;
using Limits = std::numeric_limits<double>;

constexpr Reduction kSum;
// The first block teaches the accumulator the range of the others.
constexpr size_t kCount = 3 * kBlockElements;

class OnePass : public OnEveryTarget {
 protected:
  // Of either sign, with every bit in use, and an exponent from `low` to `high`, often at an end.
  std::vector<double> values(int low, int high) {
    std::vector<double> input(kCount);
    for (double& value : input) {
      const int exponent = std::clamp<int>(low - 2 + random_() % (high - low + 5), low, high);
      const uint64_t fraction = random_() % 8 == 0 ? ~uint64_t{0} : random_();
      value = std::ldexp(1 + (fraction >> 12) * 0x1p-52, exponent) * (random_() % 2 ? 1 : -1);
    }
    return input;
  }

  // Sums `raws` with a partial for each of `groups` in one call: rounded, and by way of a partial.
  static void check(const Inputs& raws, const std::vector<Inputs>& groups) {
    Inputs all = raws;
    std::vector<OwnedOperand> operands = raw_operands(raws);
    for (const Inputs& group : groups) {
      all.insert(all.end(), group.begin(), group.end());
      operands.push_back(combined(kSum, kCount, raw_operands(group), Form::kPartial));
    }
    const std::vector<double> expected = test::exact_sum(all);
    const auto rounded = [](std::span<const OwnedOperand> some) {
      return elements_of<double>(combined(kSum, kCount, some, Form::kRaw));
    };
    ASSERT_EQ(test::first_difference(rounded(operands), expected), "");
    const std::array partial{combined(kSum, kCount, operands, Form::kPartial)};
    ASSERT_EQ(test::first_difference(rounded(partial), expected), "");
  }
};
LC_ON_EVERY_TARGET(OnePass);

// Widths from under a word to over two limbs, at every offset from a wider term's last bit.
TEST_P(OnePass, SectionsOfEveryWidthAndOffset) {
  for (int spread = 6; spread <= 48 && !HasFailure(); ++spread) {
    for (int offset = 0; offset <= std::max(48 - spread, 0); offset += 1 + random_() % 3) {
      SCOPED_TRACE(fmt::format("spread {}, offset {}", spread, offset));
      const Inputs group{values(offset, offset + spread), values(offset, offset + spread)};
      check({}, {group, {values(0, 12), values(0, 12)}});
      check({values(0, 0)}, {group});
    }
  }
}

TEST_P(OnePass, AnyNumbersOfRawsAndSections) {
  for (const size_t raws : {0, 1, 7, 8, 9, 17}) {
    for (const size_t sections : {0, 1, 7, 8, 9, 17}) {
      if (raws + sections == 0) continue;
      SCOPED_TRACE(fmt::format("{} raws, {} sections", raws, sections));
      Inputs inputs(raws);
      for (std::vector<double>& input : inputs) input = values(-20, 2);
      std::vector<Inputs> groups(sections);
      for (Inputs& group : groups) group = {values(-10 - random_() % 16, 2), values(-10, 2)};
      check(inputs, groups);
    }
  }
}

// Narrow and sparse sections are added beforehand, and can leave the lower limb negative.
TEST_P(OnePass, SectionsThatItDoesNotTakeCountToo) {
  for (const int scale : {-1000, 0, 900}) {
    std::vector<Inputs> groups{{values(scale - 20, scale), values(scale - 20, scale)},
                               {values(scale - 2, scale), values(scale - 2, scale)},
                               {std::vector(kCount, 0.0)}};
    Inputs sparse{values(scale - 20, scale)};
    for (size_t i = 0; i < kCount; ++i) sparse[0][i] = i % 9 == 0 ? sparse[0][i] : 0;
    groups.push_back(sparse);
    groups.resize(40, {std::vector(kCount, -std::ldexp(0x1.fffffp0, scale - 50))});
    check({values(scale - 5, scale)}, groups);
  }
}

// All terms are alike, so the sums and the remainders are as large as they can be.
TEST_P(OnePass, TheRunningSumsStayExactAtEveryAlignment) {
  for (int low = -60; low <= 0 && !HasFailure(); ++low) {
    for (const size_t raws : {3, 7, 8, 15, 16}) {
      SCOPED_TRACE(fmt::format("{} raws, down to 2^{}", raws, low));
      std::vector<double> input = values(low, 0);
      for (size_t i = 0; i < kCount; i += 3)
        input[i] = std::copysign(2 - std::ldexp(1 + i % 2 * 0x1p-4, -1 - i / 3 % 48), input[i]);
      check(Inputs(raws, input), {});
    }
  }
}

TEST_P(OnePass, TheEndsOfTheRangeOfDoubles) {
  for (int step = 0; step < 70 && !HasFailure(); step += 1 + random_() % 3) {
    for (const int high : {Limits::max_exponent - 1 - step, Limits::min_exponent - 30 + step}) {
      SCOPED_TRACE(fmt::format("up to 2^{}", high));
      const auto some = [&] { return values(high - 20, high); };
      check({some(), some(), some()}, {});
      check({some()}, {{some(), some()}});
    }
  }
}

// It turns up only after the pass, in whichever lane, and must spoil no later block.
TEST_P(OnePass, OneStrangerAmongOrdinaryValues) {
  for (const double stranger : {Limits::infinity(), -Limits::infinity(), Limits::quiet_NaN(),
                                Limits::max(), Limits::denorm_min(), 0x1p40, -0x1.1p-90, -0.0}) {
    for (size_t place = kBlockElements; place < 2 * kBlockElements; place += 17) {
      SCOPED_TRACE(fmt::format("{} at {}", stranger, place));
      Inputs inputs{values(-12, 2), values(-12, 2), values(-12, 2), values(-12, 2)};
      for (std::vector<double>& input : inputs) input[place] = -0.0;
      inputs[place % 4][place] = stranger;
      check({inputs[0], inputs[1]}, {{inputs[2], inputs[3]}});
    }
  }
}

// Exactly between two doubles, or off that by the last bit of the lower limb's terms.
TEST_P(OnePass, TiesAndCancellation) {
  const std::vector<double> first = values(0, 0);
  const std::vector<double> large = values(-10, 3);
  Inputs rest(3, std::vector<double>(kCount));
  for (size_t i = 0; i < kCount; ++i) {
    rest[0][i] = 0x1p-30 + (i % 2 == 0 ? 0x1p-53 : -0x1p-53) + (i % 3 - 1.0) * 0x1p-82;
    rest[1][i] = -large[i];
    rest[2][i] = i % 5 == 0 ? -first[i] : 0;
  }
  check({first, large, rest[0], rest[1], rest[2]}, {});
  check({rest[1]}, {{first, large}, {rest[0], rest[2]}});
  check({rest[1]}, {{large}});
}

}  // namespace
}  // namespace lc::sum
