// What the kernels share. Like them, this is included once for each instruction set.

#if defined(LC_SUM_LANES) == defined(HWY_TARGET_TOGGLE)
#ifdef LC_SUM_LANES
#undef LC_SUM_LANES
#else
#define LC_SUM_LANES
#endif

#include <hwy/cache_control.h>
#include <hwy/highway.h>

#include "base/cache.hpp"
#include "sum/kernels.hpp"

HWY_BEFORE_NAMESPACE();
namespace lc::sum::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

inline constexpr hn::CappedTag<uint64_t, kRowElements> kWords;
inline constexpr hn::RebindToSigned<decltype(kWords)> kSigned;
inline constexpr hn::RebindToFloat<decltype(kWords)> kDoubles;
inline constexpr size_t kLanes = hn::MaxLanes(kWords);
using Words = hn::Vec<decltype(kWords)>;
using Doubles = hn::Vec<decltype(kDoubles)>;

// Kernels are compiled for the few numbers of limbs that real data needs, and once more for any.
inline constexpr int kAnyLimbs = 0;

template <int kLimbs>
HWY_INLINE int top_limb(const Limbs& limbs) {
  return kLimbs == kAnyLimbs ? limbs.top() : kLimbs - 1;
}

// Vector stores may alias anything, so these take the limbs' address and not a Limbs in memory.
HWY_INLINE Words get(const Limb& limb, size_t element) {
  return hn::Load(kWords, limb.of + element);
}
HWY_INLINE void put(Words words, Limb& limb, size_t element) {
  hn::Store(words, kWords, limb.of + element);
}
HWY_INLINE void add(Words words, Limb& limb, size_t element) {
  put(hn::Add(get(limb, element), words), limb, element);
}

HWY_INLINE Words load_words(const std::byte* in) {
  return hn::LoadU(kWords, reinterpret_cast<const uint64_t*>(in));
}
HWY_INLINE void store_words(Words words, std::byte* out) {
  hn::StoreU(words, kWords, reinterpret_cast<uint64_t*>(out));
}

HWY_INLINE Words bits_of(Doubles doubles) { return hn::BitCast(kWords, doubles); }
HWY_INLINE Doubles doubles_of(Words bits) { return hn::BitCast(kDoubles, bits); }
HWY_INLINE Words digit_of(Words words) { return hn::And(words, hn::Set(kWords, kDigitMask)); }

template <bool kKeepSign>
HWY_INLINE Words shift_right(Words words, int bits) {
  if constexpr (!kKeepSign) return hn::ShiftRightSame(words, bits);
  return hn::BitCast(kWords, hn::ShiftRightSame(hn::BitCast(kSigned, words), bits));
}

// All ones where negative.
HWY_INLINE Words sign_of(Words words) {
  return hn::BitCast(kWords, hn::BroadcastSignBit(hn::BitCast(kSigned, words)));
}

// 1.5 * 2^(unit + 52). Adding a double to it rounds that to a multiple of 2^unit, and leaves the
// multiple as the difference between the bits of the sum and of the pivot.
HWY_INLINE Doubles pivot_for(int unit) {
  const uint64_t exponent = unit - kLowestBit<double> + 1;
  return doubles_of(hn::Set(kWords, exponent << 52 | uint64_t{1} << 51));
}

// AVX2 compares only 32 bits at a time, and the exponent is all in a double's upper half.
#if HWY_TARGET == HWY_SCALAR
inline constexpr auto kHalves = kWords;
#else
inline constexpr hn::Repartition<uint32_t, decltype(kWords)> kHalves;
#endif
using Halves = hn::Vec<decltype(kHalves)>;

// Of doubles whose signs have been shifted out.
HWY_INLINE int highest_exponent(Halves doubled) {
  const Words exponents = hn::ShiftRight<53>(hn::BitCast(kWords, doubled));
  return hn::GetLane(hn::MaxOfLanes(kHalves, hn::BitCast(kHalves, exponents)));
}

template <typename Comparison>
HWY_INLINE uint64_t bits_of_mask(Comparison comparison) {
  uint8_t bits[8];
  hn::StoreMaskBits(kWords, comparison, bits);
  return bits[0];
}

// The elements of `rows` rows for which compare(first element of a vector) holds.
template <typename Compare>
HWY_INLINE ElementMask mask_where(size_t rows, Compare compare) {
  ElementMask mask;
  auto* const row_masks = reinterpret_cast<uint8_t*>(mask.words.data());
  HWY_UNROLL(4)
  for (size_t row = 0; row < rows; ++row) {
    uint64_t bits = 0;
    for (size_t column = 0; column < kRowElements; column += kLanes)
      bits |= bits_of_mask(compare(row * kRowElements + column)) << column;
    row_masks[row] = bits;
  }
  return mask;
}

}  // namespace lc::sum::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
