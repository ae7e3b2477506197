#pragma once

// The exact sum of any number of terms, as one integer that spans the whole range of doubles. Its
// words have room to spare, so that the ranks' sums can be added word by word, as plain integers.
// See journal/sums-of-terms.md.

#include <array>

#include "base/types.hpp"
#include "latecomer/latecomer.h"

namespace lc::sum {

struct TermSum {
  static constexpr int kRankBits = 20;  // A job has no more ranks than that many bits count.
  static constexpr int kBits = 63 - kRankBits;
  static constexpr size_t kWords = 52;

  // Digit j counts units of 2^(kBits j) times the least double. Only the last has a sign.
  std::array<int64_t, kWords - 1> digits{};
  // The lower half counts ranks with a term of +infinity or NaN, the upper with -infinity or NaN.
  uint64_t not_finite = 0;
};

// `type` is LC_FLOAT64 or LC_FLOAT32. Both ignore the caller's floating-point environment.
void add_terms(lc_type type, ByteView terms, TermSum& sum);
// For one rank's sum, or the words of several added up. A sum of zero is +0.
void round_terms(lc_type type, TermSum sum, std::byte* out);

}  // namespace lc::sum
