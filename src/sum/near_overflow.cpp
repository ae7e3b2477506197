#include "sum/near_overflow.hpp"

#include "sum/nearest.hpp"

namespace lc::sum {
namespace {

void add_element(uint64_t bits, const Limbs& limbs, size_t element) {
  constexpr int kFractionBits = 52;
  const int biased = static_cast<int>(bits >> kFractionBits) & 0x7ff;
  if (biased == 0x7ff) return;
  const uint64_t hidden_bit = biased != 0 ? uint64_t{1} << kFractionBits : 0;
  const uint64_t significand = (bits << 12 >> 12) | hidden_bit;
  // Only zeros, and elements that have changed since they were scanned, lie outside the limbs.
  const int position = std::max(biased - 1, 0) + kLowestBit<double> - limbs.base;
  if (position < 0 || position / kDigitBits > limbs.top()) return;

  const int64_t sign = static_cast<int64_t>(bits) >> 63 | 1;
  __int128_t rest = __int128_t{sign * static_cast<int64_t>(significand)} << position % kDigitBits;
  int j = position / kDigitBits;
  for (const int last = std::min(j + 2, limbs.top()); j < last; ++j, rest >>= kDigitBits) {
    limbs.at[j].of[element] += static_cast<uint64_t>(rest) & kDigitMask;
  }
  limbs.at[j].of[element] += static_cast<uint64_t>(rest);
}

}  // namespace

void split_near_overflow(std::span<const std::byte* const> blocks, const Limbs& limbs) {
  const size_t count = limbs.rows * kRowElements;
  for (int j = 0; j < limbs.count; ++j) std::fill_n(limbs.at[j].of, count, 0);
  for (size_t done = 0; done < blocks.size();) {
    for (size_t i = 0; i < count; ++i) add_element(load<uint64_t>(blocks[done], i), limbs, i);
    if (++done % kTermsBetweenCarries == 0) dispatched_kernels().normalise(limbs);
  }
}

void round_near_overflow(const Limbs& limbs, std::byte* out) {
  for (size_t i = 0; i < limbs.rows * kRowElements; ++i) {
    const auto digit_at = [&](int j) { return limbs.at[j].of[i]; };
    store(nearest<double, kDigitBits>(digit_at, limbs.top(), limbs.base), out, i);
  }
}

}  // namespace lc::sum
