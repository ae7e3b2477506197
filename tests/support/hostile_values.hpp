#pragma once

// Inputs on which a sum that is nearly exact goes wrong. T is double or float.

#include <array>
#include <cstdint>

#include "support/oracle.hpp"

namespace lc::test {

enum class Hostility : uint8_t {
  kAnyBits,     // Every bit pattern is as likely as any other.
  kSpecials,    // Infinities, NaNs with payloads and the extremes, among ordinary values.
  kZeros,       // Mostly -0, some +0, and a few values that may cancel.
  kSubnormal,   // Around the smallest normal number.
  kOverflow,    // Near the largest number: partial sums overflow, and totals may or may not.
  kTies,        // Totals halfway between two numbers, or off that by a far smaller term.
  kCancelling,  // Terms of any size that cancel exactly, leaving one small term.
  kBand,        // Exponents from one band, whose place and breadth depend on the seed.
  kPatchwork,   // Runs of random length of all the above.
};

inline constexpr std::array kHostilities{
    Hostility::kAnyBits,    Hostility::kSpecials, Hostility::kZeros,
    Hostility::kSubnormal,  Hostility::kOverflow, Hostility::kTies,
    Hostility::kCancelling, Hostility::kBand,     Hostility::kPatchwork};

// The same arguments give the same inputs, so each rank of a test can make everyone's.
template <typename T>
Inputs<T> hostile_inputs(Hostility hostility, size_t ranks, size_t count, uint64_t seed);

}  // namespace lc::test
