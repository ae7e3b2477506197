#pragma once

// Stand-ins for two kernels, in integer arithmetic, for blocks of doubles whose top limb's unit is
// above kHighestVectorUnit. They take one element at a time, but their work does not grow with the
// number of limbs as fast as the kernels' does.

#include "sum/kernels.hpp"

namespace lc::sum {

void split_near_overflow(std::span<const std::byte* const> blocks, const Limbs& limbs);
// The limbs must have been normalised.
void round_near_overflow(const Limbs& limbs, std::byte* out);

}  // namespace lc::sum
