// Between 16-bit floats and doubles. The processors' own conversions go by way of float, which
// would round twice, and Highway's portable ones know no infinities.

#if defined(LC_SUM_FLOAT16_KERNELS) == defined(HWY_TARGET_TOGGLE)
#ifdef LC_SUM_FLOAT16_KERNELS
#undef LC_SUM_FLOAT16_KERNELS
#else
#define LC_SUM_FLOAT16_KERNELS
#endif

#include "sum/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace lc::sum::HWY_NAMESPACE {

inline constexpr hn::Rebind<uint16_t, decltype(kWords)> kShorts;
inline constexpr hn::Rebind<uint32_t, decltype(kWords)> kInts;

// How T's fields lie within a double's.
template <typename T>
struct WithinDouble {
  static constexpr int kSignShift = 48;
  static constexpr int kShift =
      std::numeric_limits<double>::digits - std::numeric_limits<T>::digits;
  static constexpr uint64_t kExponentOne = uint64_t{1} << 52;
  static constexpr uint64_t kExponents = 0x7ff * kExponentOne;
  static constexpr uint64_t kRebias = (1023 - T::kBias) * kExponentOne;
  static constexpr uint64_t kLeastNormal = kRebias + kExponentOne;
};

template <typename T>
HWY_INLINE Doubles load_widened(const std::byte* in) {
  const auto ints = hn::PromoteTo(kInts, hn::LoadU(kShorts, reinterpret_cast<const uint16_t*>(in)));
  if constexpr (std::is_same_v<T, BFloat16>) {
    const hn::RebindToFloat<decltype(kInts)> floats;
    return hn::PromoteTo(kDoubles, hn::BitCast(floats, hn::ShiftLeft<16>(ints)));
  } else {
    using Fields = WithinDouble<T>;
    const Words words = hn::PromoteTo(kWords, ints);
    const Words sign = hn::And(words, hn::Set(kWords, T::kSign));
    const Words exponent = hn::And(words, hn::Set(kWords, T::kInfinity));
    const Words moved = hn::ShiftLeft<Fields::kShift>(hn::Xor(words, sign));
    const Words least = hn::Set(kWords, Fields::kLeastNormal);
    const Doubles subnormal = hn::Sub(doubles_of(hn::Add(moved, least)), doubles_of(least));
    const Words rebias =
        hn::IfThenElse(hn::Eq(exponent, hn::Set(kWords, T::kInfinity)),
                       hn::Set(kWords, 2 * Fields::kRebias), hn::Set(kWords, Fields::kRebias));
    const Words magnitude = hn::IfThenElse(hn::Eq(exponent, hn::Zero(kWords)), bits_of(subnormal),
                                           hn::Add(moved, rebias));
    return doubles_of(hn::Or(magnitude, hn::ShiftLeft<Fields::kSignShift>(sign)));
  }
}

// Adding a power of two whose last bit is worth T's last bit rounds a finite number to
// nearest-even, and leaves T's significand in the low bits. Its leading one then adds one to the
// exponent.
template <typename T>
HWY_INLINE void store_narrowed(Doubles doubles, std::byte* out) {
  using Fields = WithinDouble<T>;
  const Doubles too_large =
      doubles_of(hn::Set(kWords, Fields::kRebias + (uint64_t{T::kInfinity} << Fields::kShift)));
  const Doubles magnitude = hn::Min(hn::Abs(doubles), too_large);
  const Words least = hn::Set(kWords, Fields::kLeastNormal);
  const Words binade =
      hn::And(bits_of(hn::Max(magnitude, doubles_of(least))), hn::Set(kWords, Fields::kExponents));
  const Words pivot = hn::Add(binade, hn::Set(kWords, Fields::kShift * Fields::kExponentOne));
  const Words significand = hn::Sub(bits_of(hn::Add(magnitude, doubles_of(pivot))), pivot);
  const Words exponent = hn::ShiftRight<Fields::kShift>(hn::Sub(binade, least));
  const Words sign =
      hn::And(hn::ShiftRight<Fields::kSignShift>(bits_of(doubles)), hn::Set(kWords, T::kSign));
  hn::StoreU(hn::TruncateTo(kShorts, hn::Or(hn::Add(exponent, significand), sign)), kShorts,
             reinterpret_cast<uint16_t*>(out));
}

}  // namespace lc::sum::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
