#include "sum/quotient.hpp"

#include "sum/unaligned.hpp"

namespace lc::sum {
namespace {

// More than a rounding boundary (54 bits) times a divisor has, and with room for one more digit.
constexpr int kHeadBits = 78;
constexpr int kFractionBits = std::numeric_limits<double>::digits - 1;
constexpr auto kInfinity = std::bit_cast<uint64_t>(std::numeric_limits<double>::infinity());

// A number of units of 2^unit. If it stands for a longer one, its last bit is set. That keeps it on
// the same side of every shorter number, and so of every rounding boundary.
struct Head {
  __int128_t units;
  int unit;
};

int width_of(__uint128_t magnitude) {
  const auto high = static_cast<uint64_t>(magnitude >> kWordBits);
  return high != 0 ? kWordBits + std::bit_width(high)
                   : std::bit_width(static_cast<uint64_t>(magnitude));
}

// Without a branch, which signs would defeat.
__uint128_t magnitude_of(__int128_t units) {
  const __int128_t sign = units >> (2 * kWordBits - 1);
  return (units ^ sign) - sign;
}

// Of more than kHeadBits, unless it is zero.
Head head_of(const Limbs& limbs, size_t element) {
  int j = limbs.top();
  __int128_t units = static_cast<int64_t>(limbs.at[j].of[element]);
  while (j > 0 && width_of(magnitude_of(units)) <= kHeadBits)
    units = units << kDigitBits | limbs.at[--j].of[element];
  const int shift = std::max(kHeadBits + 1 - width_of(magnitude_of(units)), 0);
  Head head{units << shift, limbs.unit(j) - shift};
  while (j > 0 && (head.units & 1) == 0) head.units |= limbs.at[--j].of[element] != 0 ? 1 : 0;
  return head;
}

double nearest_quotient(Head head, uint32_t divisor) {
  const __uint128_t dividend = magnitude_of(head.units);
  __uint128_t quotient = dividend / divisor;
  if (quotient == 0) return 0;
  if (quotient * divisor != dividend) quotient |= 1;

  const int dropped = std::max(width_of(quotient) - std::numeric_limits<double>::digits,
                               kLowestBit<double> - head.unit);
  const __uint128_t below_half = (__uint128_t{1} << (dropped - 1)) - 1;
  const auto kept =
      static_cast<uint64_t>((quotient + below_half + (quotient >> dropped & 1)) >> dropped);
  // A significand's leading one adds one to the exponent. Only made-up sums can overflow.
  const uint64_t exponent = head.unit + dropped - kLowestBit<double>;
  const uint64_t magnitude = std::min((exponent << kFractionBits) + kept, kInfinity);
  return std::bit_cast<double>(magnitude | uint64_t{head.units < 0} << (kWordBits - 1));
}

}  // namespace

void round_quotients(const Limbs& limbs, uint32_t divisor, std::byte* out) {
  for (size_t i = 0; i < limbs.rows * kRowElements; ++i)
    store(nearest_quotient(head_of(limbs, i), divisor), out, i);
}

}  // namespace lc::sum
