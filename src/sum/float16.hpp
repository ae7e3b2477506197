#pragma once

// The two 16-bit floating-point formats. They have no arithmetic: kernels widen them to doubles,
// and all that other code needs is their limits and their bits.

#include <concepts>
#include <cstdint>
#include <limits>

namespace lc::sum {

// A sign, then the biased exponent, then kFractionBits of the significand, as in IEEE 754.
template <int kFractionBits>
struct SixteenBitFloat {
  static constexpr uint16_t kSign = 0x8000;
  static constexpr uint16_t kInfinity = (kSign - 1) >> kFractionBits << kFractionBits;
  static constexpr int kBias = kInfinity >> kFractionBits >> 1;

  uint16_t bits;

  constexpr SixteenBitFloat operator-() const { return {static_cast<uint16_t>(bits ^ kSign)}; }
  constexpr bool operator==(const SixteenBitFloat&) const = default;  // Of the bits.
};

using Float16 = SixteenBitFloat<10>;
using BFloat16 = SixteenBitFloat<7>;

template <typename T>
concept FloatElement =
    std::floating_point<T> || std::same_as<T, Float16> || std::same_as<T, BFloat16>;

}  // namespace lc::sum

template <int kFractionBits>
class std::numeric_limits<lc::sum::SixteenBitFloat<kFractionBits>> {
  using T = lc::sum::SixteenBitFloat<kFractionBits>;

 public:
  // NOLINTBEGIN(readability-identifier-naming): the standard chooses the names.
  static constexpr int digits = kFractionBits + 1;
  static constexpr int max_exponent = T::kBias + 1;
  static constexpr int min_exponent = 2 - T::kBias;
  static constexpr T infinity() { return {T::kInfinity}; }
  static constexpr T quiet_NaN() { return {T::kInfinity | 1 << (kFractionBits - 1)}; }
  // NOLINTEND(readability-identifier-naming)
};
