// What becomes of a block's finished integers: they are measured for packing, or rounded.

#if defined(LC_SUM_TOTAL_KERNELS) == defined(HWY_TARGET_TOGGLE)
#ifdef LC_SUM_TOTAL_KERNELS
#undef LC_SUM_TOTAL_KERNELS
#else
#define LC_SUM_TOTAL_KERNELS
#endif

#include "sum/float16_kernels-inl.hpp"
#include "sum/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace lc::sum::HWY_NAMESPACE {

HWY_INLINE uint64_t or_of_lanes(Words words) {
  HWY_ALIGN uint64_t lanes[kLanes];
  hn::Store(words, kWords, lanes);
  uint64_t all = 0;
  for (const uint64_t lane : lanes) all |= lane;
  return all;
}

// Makes digits of all limbs below the top one, which it returns but does not store.
HWY_INLINE Words carry_up(Limb* limbs, int top, size_t element) {
  Words limb = get(limbs[0], element);
  for (int j = 0; j < top; ++j) {
    put(digit_of(limb), limbs[j], element);
    limb = hn::Add(get(limbs[j + 1], element), shift_right<true>(limb, kDigitBits));
  }
  return limb;
}

HWY_INLINE Words or_of_limbs(const Limb* limbs, int top, size_t element) {
  Words all = get(limbs[0], element);
  for (int j = 1; j <= top; ++j) all = hn::Or(all, get(limbs[j], element));
  return all;
}

// The bits of a limb that are set in any integer or, if kOfMagnitude, that differ from its sign.
template <bool kOfMagnitude>
uint64_t bits_in_use(const Limbs& limbs, int limb) {
  Words all = hn::Zero(kWords);
  for (size_t i = 0; i < limbs.rows * kRowElements; i += kLanes) {
    const Words words = get(limbs.at[limb], i);
    all =
        hn::Or(all, kOfMagnitude ? digit_of(hn::Xor(words, sign_of(get(limbs.at[limbs.top()], i))))
                                 : words);
  }
  return or_of_lanes(all);
}

// Finds the Extent of integers whose limbs are digits, but for the top one.
class ExtentFinder {
 public:
  HWY_INLINE ExtentFinder()
      : low_lanes_(hn::Zero(kWords)), high_lanes_(low_lanes_), zeros_(hn::FirstN(kWords, 0)) {}

  HWY_INLINE void see(Words lowest, Words top, Words or_of_all) {
    low_lanes_ = hn::Or(low_lanes_, lowest);
    high_lanes_ = hn::Or(high_lanes_, hn::Xor(top, sign_of(top)));
    zeros_ = hn::Or(zeros_, hn::Eq(or_of_all, hn::Zero(kWords)));
  }

  // Nearly always the outer limbs have the outermost bits. If not, this reads the others.
  HWY_INLINE Extent extent(const Limbs& limbs) const {
    int low = 0;
    int high = limbs.top();
    uint64_t low_bits = or_of_lanes(low_lanes_);
    uint64_t high_bits = or_of_lanes(high_lanes_);
    const bool has_zeros = !hn::AllFalse(kWords, zeros_);
    while (low_bits == 0 && low < high) low_bits = bits_in_use<false>(limbs, ++low);
    if (low_bits == 0) return {};
    while (high_bits == 0 && high > low) high_bits = bits_in_use<true>(limbs, --high);
    const int shift = low * kDigitBits + std::countr_zero(low_bits);
    const int sign_bit = high * kDigitBits + std::bit_width(high_bits);
    return {shift, sign_bit + 1 - shift, has_zeros};
  }

 private:
  Words low_lanes_;
  Words high_lanes_;
  hn::Mask<decltype(kWords)> zeros_;
};

template <int kLimbs>
Extent normalise_limbs(const Limbs& limbs) {
  Limb* const at = limbs.at;
  const int top = top_limb<kLimbs>(limbs);
  ExtentFinder finder;
  for (size_t i = 0, count = limbs.rows * kRowElements; i < count; i += kLanes) {
    const Words top_words = carry_up(at, top, i);
    put(top_words, at[top], i);
    finder.see(get(at[0], i), top_words, or_of_limbs(at, top, i));
  }
  return finder.extent(limbs);
}

inline Extent normalise(const Limbs& limbs) {
  switch (limbs.count) {
    case 1:
      return normalise_limbs<1>(limbs);
    case 2:
      return normalise_limbs<2>(limbs);
    case 3:
      return normalise_limbs<3>(limbs);
    default:
      return normalise_limbs<kAnyLimbs>(limbs);
  }
}

inline ElementMask find_non_zeros(const Limbs& limbs) {
  return mask_where(limbs.rows, [at = limbs.at, top = limbs.top()](size_t i) HWY_ATTR {
    return hn::Ne(or_of_limbs(at, top, i), hn::Zero(kWords));
  });
}

HWY_INLINE Doubles value_of(Words limb, int unit) {
  const Doubles pivot = pivot_for(unit);
  return hn::Sub(doubles_of(hn::Add(limb, bits_of(pivot))), pivot);
}

// What `sum`, the rounded a + b, falls short by. `a` must be a multiple of b's last bit.
HWY_INLINE Doubles error_of(Doubles a, Doubles b, Doubles sum) {
  return hn::Sub(b, hn::Sub(sum, a));
}

// a + b with its last bit set if it is inexact, so that rounding it to a narrower type is right.
HWY_INLINE Doubles add_to_odd(Doubles a, Doubles b) {
  const Doubles sum = hn::Add(a, b);
  const Doubles error = error_of(a, b, sum);
  const Words toward_zero = hn::Add(bits_of(sum), sign_of(bits_of(hn::Xor(sum, error))));
  const Doubles odd = doubles_of(hn::Or(toward_zero, hn::Set(kWords, 1)));
  return hn::IfThenElse(hn::Eq(error, hn::Zero(kDoubles)), sum, odd);
}

// Adds digits to `head`, from the top, until one addition rounds; its error becomes `tail`. The
// digits below that one are together less than its unit, and are not negative. No rounding boundary
// is that close, so they matter only in breaking a tie: if any is set, the tail moves up one step.
template <typename T, int kLimbs>
HWY_INLINE Doubles nearest(Limbs limbs, size_t element) {
  const int top = top_limb<kLimbs>(limbs);
  Doubles head = value_of(carry_up(limbs.at, top, element), limbs.unit(top));
  if (top == 0) return head;
  Doubles tail = value_of(get(limbs.at[top - 1], element), limbs.unit(top - 1));
  Words sticky = hn::Zero(kWords);
  for (int j = top - 2; j >= 0; --j) {
    const Words digit = get(limbs.at[j], element);
    const Doubles sum = hn::Add(head, tail);
    const Doubles error = error_of(head, tail, sum);
    const auto exact = hn::Eq(error, hn::Zero(kDoubles));
    head = sum;
    tail = hn::IfThenElse(exact, value_of(digit, limbs.unit(j)), error);
    sticky = hn::Or(sticky, hn::IfThenZeroElse(hn::RebindMask(kWords, exact), digit));
  }
  if (top > 1) {
    const Words step = hn::Or(sign_of(bits_of(tail)), hn::Set(kWords, 1));
    tail = doubles_of(
        hn::Add(bits_of(tail), hn::IfThenZeroElse(hn::Eq(sticky, hn::Zero(kWords)), step)));
  }
  return std::is_same_v<T, double> ? hn::Add(head, tail) : add_to_odd(head, tail);
}

template <typename T>
HWY_INLINE void store_elements(Doubles doubles, std::byte* out) {
  if constexpr (std::is_same_v<T, double>) {
    store_words(bits_of(doubles), out);
  } else if constexpr (!std::is_same_v<T, float>) {
    store_narrowed<T>(doubles, out);
  } else {
#if HWY_TARGET == HWY_SCALAR || HWY_TARGET == HWY_EMU128
    // Here Highway's conversion stops at the largest float instead of overflowing.
    for (size_t i = 0; i < kLanes; ++i)
      store(static_cast<float>(hn::ExtractLane(doubles, i)), out, i);
#else
    const hn::Rebind<float, decltype(kDoubles)> floats;
    hn::StoreU(hn::DemoteTo(floats, doubles), floats, reinterpret_cast<float*>(out));
#endif
  }
}

// Dividing does a narrower T no harm. One of its rounding boundaries times the divisor is a double
// whose last bit is clear, so a total is on the same side of that as the exact sum. If it differs
// at all, it differs by more than a rounded division can hide.
template <typename T, int kLimbs>
bool round_limbs(Limbs limbs, uint32_t divisor, std::byte* out) {
  auto zeros = hn::FirstN(kDoubles, 0);
  for (size_t i = 0; i < limbs.rows * kRowElements; i += kLanes) {
    Doubles totals = nearest<T, kLimbs>(limbs, i);
    zeros = hn::Or(zeros, hn::Eq(totals, hn::Zero(kDoubles)));
    if (sizeof(T) < sizeof(double) && divisor > 1)
      totals = hn::Div(totals, hn::Set(kDoubles, divisor));
    store_elements<T>(totals, out + i * sizeof(T));
  }
  return !hn::AllFalse(kDoubles, zeros);
}

template <typename T>
bool round(const Limbs& limbs, uint32_t divisor, std::byte* out) {
  switch (limbs.count) {
    case 1:
      return round_limbs<T, 1>(limbs, divisor, out);
    case 2:
      return round_limbs<T, 2>(limbs, divisor, out);
    case 3:
      return round_limbs<T, 3>(limbs, divisor, out);
    default:
      return round_limbs<T, kAnyLimbs>(limbs, divisor, out);
  }
}

}  // namespace lc::sum::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
