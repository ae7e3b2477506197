#pragma once

// Sums and averages in any of the four floating-point formats. Numbers are handled as their bits,
// so that nothing here shares a conversion with the library.

#include <array>
#include <cstdint>

#include "latecomer/latecomer.h"
#include "support/oracle.hpp"

namespace lc::test {

struct FloatFormat {
  lc_type type;
  int exponent_bits;
  int fraction_bits;

  size_t bytes() const { return (1 + exponent_bits + fraction_bits) / 8; }
  int bias() const { return (1 << (exponent_bits - 1)) - 1; }
  uint64_t sign() const { return uint64_t{1} << (exponent_bits + fraction_bits); }
  uint64_t least_normal() const { return uint64_t{1} << fraction_bits; }
  uint64_t infinity() const { return sign() - least_normal(); }
  uint64_t nan() const { return infinity() | least_normal() / 2; }

  double value_of(uint64_t bits) const;
  uint64_t bits_of(double value) const;  // It must be representable.
  std::vector<std::byte> to_bytes(const std::vector<uint64_t>& numbers) const;
  std::vector<uint64_t> from_bytes(const std::vector<std::byte>& raw) const;
};

inline constexpr std::array<FloatFormat, 4> kFloatFormats{
    {{LC_FLOAT16, 5, 10}, {LC_BFLOAT16, 8, 7}, {LC_FLOAT32, 8, 23}, {LC_FLOAT64, 11, 52}}};

enum class FloatData : uint8_t { kAnyBits, kOneScale, kWideRange, kTiny, kHuge, kNearTies };
inline constexpr std::array kFloatData{FloatData::kAnyBits,   FloatData::kOneScale,
                                       FloatData::kWideRange, FloatData::kTiny,
                                       FloatData::kHuge,      FloatData::kNearTies};

// With kNearTies, six ranks' average or sum (as `op` says) is a tie, or the least number off one.
Inputs<uint64_t> draw_floats(FloatFormat format, FloatData data, lc_op op, size_t ranks,
                             size_t count, uint64_t seed);

// LC_SUM or LC_AVG, by MPFR: exact, and then rounded once to nearest-even.
std::vector<uint64_t> exact_reduction(FloatFormat format, lc_op op, const Inputs<uint64_t>& inputs);

}  // namespace lc::test
