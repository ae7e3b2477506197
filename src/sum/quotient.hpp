#pragma once

// Averages of doubles. A narrower type's sum can be divided as a double, which has bits to spare
// (total_kernels-inl.hpp). A double's has to be divided as an integer, one element at a time.

#include "sum/block.hpp"

namespace lc::sum {

// Up to this divisor, the product of a divisor and a rounding boundary is short enough for both
// ways.
inline constexpr uint32_t kMostAveragedRanks = 1 << 20;

// Writes the doubles nearest to the integers over `divisor`. The limbs must be normalised.
void round_quotients(const Limbs& limbs, uint32_t divisor, std::byte* out);

}  // namespace lc::sum
