#pragma once

#include <cerrno>
#include <cmath>
#include <cstdint>

namespace lc::sum {

// Rounds the integer whose digit j, from 0 to `top`, counts units of 2^(base + kBits j). Only the
// top digit has a sign, or more than kBits. The integer is a multiple of the least T.
//
// It takes digits until there are more bits than a double has. The rest are not negative, and are
// together less than the last bit taken, so setting that bit can stand for them.
template <typename T, int kBits, typename DigitAt>
T nearest(DigitAt digit_at, int top, int base) {
  constexpr __int128_t kEnough = __int128_t{1} << 60;
  int j = top;
  __int128_t head = static_cast<int64_t>(digit_at(j));
  while (j > 0 && -kEnough < head && head < kEnough) head = head << kBits | digit_at(--j);
  const int unit = base + kBits * j;
  while (j > 0 && (head & 1) == 0) head |= digit_at(--j) != 0 ? 1 : 0;
  const int callers_errno = errno;  // ldexp reports an overflow there.
  const T rounded = std::ldexp(static_cast<T>(head), unit);
  errno = callers_errno;
  return rounded;
}

}  // namespace lc::sum
