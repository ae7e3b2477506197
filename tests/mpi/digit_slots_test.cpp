#include "mpi/digit_slots.hpp"

#include <gtest/gtest.h>
#include <mpfr.h>

#include <random>

namespace lc::mpi {
namespace {

using Bits = unsigned __int128;

constexpr int kBitsOfAnySum = 33'000;

struct Real {
  explicit Real(int bits) { mpfr_init2(value, bits); }
  Real(FloatFormat format, Bits bits) : Real(format.fraction_bits + 1) {
    const int width = format.fraction_bits + (format.stores_leading_bit ? 1 : 0);
    const int top = (1 << format.exponent_bits) - 1;
    const int exponent = bits >> width & top;
    mpfr_set_ui(value, exponent != 0 && !format.stores_leading_bit, MPFR_RNDN);
    for (int at = width - 1; at >= 0; --at) {
      mpfr_mul_2si(value, value, 1, MPFR_RNDN);
      mpfr_add_ui(value, value, bits >> at & 1, MPFR_RNDN);
    }
    mpfr_mul_2si(value, value, std::max(exponent, 1) - top / 2 - format.fraction_bits, MPFR_RNDN);
    if (exponent == top) mpfr_set_inf(value, 1);
    if (exponent == top && bits << (128 - format.fraction_bits) != 0) mpfr_set_nan(value);
    if ((bits >> (width + format.exponent_bits) & 1) != 0) mpfr_neg(value, value, MPFR_RNDN);
  }
  Real(const Real&) = delete;
  ~Real() { mpfr_clear(value); }

  std::string text() const {
    char digits[64];
    mpfr_snprintf(digits, sizeof digits, "%Ra", value);
    return digits;
  }

  mpfr_t value;
};

std::string reference_sum(FloatFormat format, const std::vector<Bits>& terms) {
  Real exact(kBitsOfAnySum);
  mpfr_set_zero(exact.value, -1);
  for (const Bits term : terms)
    mpfr_add(exact.value, exact.value, Real(format, term).value, MPFR_RNDN);
  Real rounded(format.fraction_bits + 1);
  mpfr_set(rounded.value, exact.value, MPFR_RNDN);
  if (mpfr_regular_p(rounded.value) &&
      mpfr_get_exp(rounded.value) > 1 << (format.exponent_bits - 1))
    mpfr_set_inf(rounded.value, mpfr_sgn(rounded.value));
  return rounded.text();
}

std::string sum_in_slots(FloatFormat format, const std::vector<Bits>& terms, bool knows_range) {
  Bytes all;
  for (const Bits& term : terms)
    std::ranges::copy(std::as_bytes(std::span(&term, 1)).first(format.bytes),
                      std::back_inserter(all));
  const DigitSlots slots(format, 1, terms.size(),
                         knows_range ? std::optional(exponents_of(format, all)) : std::nullopt);
  Bytes total(slots.bytes_each());
  Bytes slot(slots.bytes_each());
  slots.fill(0, all.data(), total.data());
  for (size_t i = 1; i < terms.size(); ++i) {
    slots.fill(0, &all[i * format.bytes], slot.data());
    DigitSlots::add(slot, total);
  }
  Bits out = 0;
  EXPECT_TRUE(slots.round(0, total.data(), 0,
                          std::as_writable_bytes(std::span(&out, 1)).first(format.bytes)));
  return Real(format, out).text();
}

// Few bits and near exponents make ties and cancellations.
std::vector<Bits> draw_terms(FloatFormat format, std::mt19937_64& random) {
  const int top = (1 << format.exponent_bits) - 1;
  const auto below = [&](int end) { return static_cast<int>(random() % end); };
  const int centre = std::array{0, top - 1, below(top), below(top)}[below(4)];
  const int spread = std::array{1, 3, format.fraction_bits + 3, top}[below(4)];
  const Bits leading = Bits{1} << format.fraction_bits;
  std::vector<Bits> terms(below(50) == 0 ? 300 : 2 + below(4));
  for (Bits& term : terms) {
    const int exponent = std::clamp(centre + spread / 2 - below(spread), 0, top);
    const Bits fractions[] = {0, leading - 1, leading >> below(format.fraction_bits + 1),
                              Bits{random()} * random()};
    term = below(2) << format.exponent_bits | exponent;
    if (format.stores_leading_bit) term = 2 * term + (exponent != 0 ? 1 : 0);
    term = term * leading + fractions[below(4)] % leading;
  }
  return terms;
}

TEST(DigitSlots, GiveTheExactSumRoundedOnce) {
  std::mt19937_64 random(1);
  for (const FloatFormat format : {kHalf, kBfloat, kExtended, kQuadruple}) {
    for (int trial = 0; trial < 5000; ++trial) {
      const std::vector<Bits> terms = draw_terms(format, random);
      ASSERT_EQ(sum_in_slots(format, terms, trial % 2), reference_sum(format, terms))
          << format.fraction_bits << " bits, trial " << trial;
    }
  }
}

// A hash of 31 bits can be the same for these two.
TEST(DigitSlots, OfAnotherCountSpoilTheSum) {
  Bytes number(kExtended.bytes);
  const DigitSlots ours(kExtended, 9606, 2, std::nullopt);
  Bytes total(ours.bytes_each());
  Bytes other(ours.bytes_each());
  ours.fill(0, number.data(), total.data());
  DigitSlots(kExtended, 37020, 2, std::nullopt).fill(0, number.data(), other.data());
  DigitSlots::add(other, total);
  EXPECT_FALSE(ours.round(0, total.data(), 0, number));
}

TEST(DigitSlots, OfAnotherTypeSpoilTheSum) {
  Bytes number(16);
  const DigitSlots ours(kExtended, 1, 2, std::nullopt);
  Bytes total(ours.bytes_each());
  Bytes other(ours.bytes_each());
  ours.fill(0, number.data(), total.data());
  DigitSlots(kQuadruple, 1, 2, std::nullopt).fill(0, number.data(), other.data());
  DigitSlots::add(other, total);
  EXPECT_FALSE(ours.round(0, total.data(), 0, number));
}

}  // namespace
}  // namespace lc::mpi
