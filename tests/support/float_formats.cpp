#include "support/float_formats.hpp"

#include <mpfr.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <random>

#include "base/check.hpp"

namespace lc::test {
namespace {

// The range of doubles, and room for 2^64 of them: no addition rounds.
constexpr mpfr_prec_t kExactBits = 1074 + 1024 + 64;

uint64_t draw_magnitude(FloatFormat format, FloatData data, uint64_t scale,
                        std::mt19937_64& random) {
  const uint64_t binade = format.least_normal();
  const auto below_scale = [&](uint64_t binades) {
    return scale - std::min(scale, random() % (binades * binade));
  };
  switch (data) {
    case FloatData::kOneScale:
      return below_scale(3);
    case FloatData::kWideRange:
      return random() % 8 == 0 ? 0 : below_scale(120);
    case FloatData::kTiny:
      return random() % (random() % 2 == 0 ? 2 : 3 * binade);
    case FloatData::kHuge:
      return format.infinity() - random() % (random() % 8 == 0 ? 3 : 2 * binade);
    default:
      return random() % format.sign();
  }
}

std::array<uint64_t, 6> near_tie(FloatFormat format, lc_op op, std::mt19937_64& random) {
  const uint64_t binade = format.least_normal();
  const uint64_t least = (format.fraction_bits + 2) * binade;
  const uint64_t low = least + random() % (format.infinity() - binade - least - 1);
  const uint64_t sign = random() % 2 * format.sign();
  const uint64_t nudge = random() % 2 * format.sign() | random() % 2;
  if (op == LC_AVG) {
    return {sign | low, sign | (low + binade), sign | (low + 1), sign | (low + 1 + binade), nudge};
  }
  const uint64_t half_step = (low / binade - format.fraction_bits - 1) * binade;
  return {sign | low, sign | half_step, nudge};
}

// MPFR's way to round as IEEE 754 does, subnormal numbers and overflow included.
double rounded_quotient(FloatFormat format, mpfr_t total, size_t divisor) {
  mpfr_t quotient;
  mpfr_init2(quotient, format.fraction_bits + 1);
  int error = mpfr_div_ui(quotient, total, divisor, MPFR_RNDN);
  const mpfr_exp_t least = mpfr_get_emin();
  const mpfr_exp_t greatest = mpfr_get_emax();
  mpfr_set_emin(2 - format.bias() - format.fraction_bits);
  mpfr_set_emax(format.bias() + 1);
  error = mpfr_check_range(quotient, error, MPFR_RNDN);
  mpfr_subnormalize(quotient, error, MPFR_RNDN);
  mpfr_set_emin(least);
  mpfr_set_emax(greatest);
  const double value = mpfr_get_d(quotient, MPFR_RNDN);
  mpfr_clear(quotient);
  return value;
}

}  // namespace

double FloatFormat::value_of(uint64_t bits) const {
  const uint64_t magnitude = bits % sign();
  if (magnitude > infinity()) return NAN;
  const int exponent = std::max<int>(magnitude / least_normal(), 1);
  const auto significand = static_cast<double>(magnitude - (exponent - 1) * least_normal());
  const double value = magnitude == infinity()
                           ? INFINITY
                           : std::ldexp(significand, exponent - bias() - fraction_bits);
  return bits >= sign() ? -value : value;
}

uint64_t FloatFormat::bits_of(double value) const {
  if (std::isnan(value)) return nan();
  const uint64_t sign_bit = std::signbit(value) ? sign() : 0;
  if (std::isinf(value)) return sign_bit | infinity();
  const int exponent = value == 0 ? 1 : std::max(std::ilogb(value) + bias(), 1);
  const double significand = std::ldexp(std::abs(value), fraction_bits + bias() - exponent);
  LC_CHECK(significand == std::floor(significand));
  return sign_bit | ((exponent - 1) * least_normal() + static_cast<uint64_t>(significand));
}

std::vector<std::byte> FloatFormat::to_bytes(const std::vector<uint64_t>& numbers) const {
  std::vector<std::byte> raw(numbers.size() * bytes());
  for (size_t i = 0; i < numbers.size(); ++i) std::memcpy(&raw[i * bytes()], &numbers[i], bytes());
  return raw;
}

std::vector<uint64_t> FloatFormat::from_bytes(const std::vector<std::byte>& raw) const {
  std::vector<uint64_t> numbers(raw.size() / bytes());
  for (size_t i = 0; i < numbers.size(); ++i) std::memcpy(&numbers[i], &raw[i * bytes()], bytes());
  return numbers;
}

Inputs<uint64_t> draw_floats(FloatFormat format, FloatData data, lc_op op, size_t ranks,
                             size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  const uint64_t scale = random() % format.infinity();
  Inputs<uint64_t> inputs(ranks, std::vector<uint64_t>(count));
  for (size_t i = 0; i < count; ++i) {
    if (data == FloatData::kNearTies) {
      const auto terms = near_tie(format, op, random);
      for (size_t rank = 0; rank < ranks; ++rank) inputs[rank][i] = terms[rank % terms.size()];
    } else if (random() % 50 == 0) {
      for (std::vector<uint64_t>& input : inputs) input[i] = format.sign();
    } else {
      for (std::vector<uint64_t>& input : inputs) {
        input[i] = draw_magnitude(format, data, scale, random);
        input[i] |= random() % 2 * format.sign();
      }
    }
  }
  return inputs;
}

std::vector<uint64_t> exact_reduction(FloatFormat format, lc_op op,
                                      const Inputs<uint64_t>& inputs) {
  std::vector<uint64_t> results(inputs.at(0).size());
  mpfr_t total;
  mpfr_init2(total, kExactBits);
  for (size_t i = 0; i < results.size(); ++i) {
    mpfr_set_zero(total, -1);  // The identity of IEEE addition.
    for (const std::vector<uint64_t>& input : inputs) {
      const int inexact = mpfr_add_d(total, total, format.value_of(input.at(i)), MPFR_RNDN);
      LC_CHECK(inexact == 0);
    }
    results[i] = format.bits_of(rounded_quotient(format, total, op == LC_AVG ? inputs.size() : 1));
  }
  mpfr_clear(total);
  return results;
}

}  // namespace lc::test
