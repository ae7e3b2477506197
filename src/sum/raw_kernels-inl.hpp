// From raw elements to limbs. Each number is cut into digits: adding the top limb's pivot rounds
// off the top digit, subtracting that digit leaves an exact remainder, and so on down. That is
// right only if the limbs cover all the number's bits, so the range of bits is found in the same
// pass.

#if defined(LC_SUM_RAW_KERNELS) == defined(HWY_TARGET_TOGGLE)
#ifdef LC_SUM_RAW_KERNELS
#undef LC_SUM_RAW_KERNELS
#else
#define LC_SUM_RAW_KERNELS
#endif

#include "sum/float16_kernels-inl.hpp"
#include "sum/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace lc::sum::HWY_NAMESPACE {

template <typename T, bool kMaskNonFinite = false>
HWY_INLINE Doubles load_elements(const std::byte* block, size_t element) {
  const std::byte* in = block + element * sizeof(T);
  Doubles doubles;
  if constexpr (std::is_same_v<T, double>) {
    doubles = hn::LoadU(kDoubles, reinterpret_cast<const double*>(in));
  } else if constexpr (std::is_same_v<T, float>) {
    const hn::Rebind<float, decltype(kDoubles)> floats;
    doubles = hn::PromoteTo(kDoubles, hn::LoadU(floats, reinterpret_cast<const float*>(in)));
  } else {
    doubles = load_widened<T>(in);
  }
  return kMaskNonFinite ? hn::IfThenElseZero(hn::IsFinite(doubles), doubles) : doubles;
}

// Finds the BitRange of numbers that were of type T.
template <typename T>
class RangeFinder {
 public:
  // Doubling drops the sign. Negating as well keeps zero last, and puts the least non-zero first.
  HWY_INLINE void see(Doubles numbers) {
    const Words doubled = hn::Add(bits_of(numbers), bits_of(numbers));
    const Words negated = hn::Sub(hn::Zero(kWords), doubled);
    greatest_ = hn::Max(greatest_, hn::BitCast(kHalves, doubled));
    least_negated_ = hn::Max(least_negated_, hn::BitCast(kHalves, negated));
  }

  HWY_INLINE BitRange range() const {
    constexpr int kBias = 1023;
    const int highest = highest_exponent(greatest_);
    const int negated = highest_exponent(least_negated_);
    if (highest == 0 && negated == 0) return {};
    const int last_bit = 0x7ff - negated - kBias - (std::numeric_limits<T>::digits - 1);
    return {std::max(last_bit, kLowestBit<T>), highest - kBias + 1};
  }

  HWY_INLINE RangeFinder() : greatest_(hn::Zero(kHalves)), least_negated_(greatest_) {}

 private:
  Halves greatest_;
  Halves least_negated_;
};

template <typename T>
ElementMask find(const std::byte* block, size_t rows, Special special) {
  using Limits = std::numeric_limits<double>;
  const double wanted = special == Special::kPlusInfinityOrNan    ? Limits::infinity()
                        : special == Special::kMinusInfinityOrNan ? -Limits::infinity()
                                                                  : -0.0;
  return mask_where(rows, [=](size_t i) HWY_ATTR {
    const Doubles elements = load_elements<T>(block, i);
    const auto found = hn::Eq(bits_of(elements), bits_of(hn::Set(kDoubles, wanted)));
    if (special == Special::kMinusZero) return found;
    return hn::Or(found, hn::RebindMask(kWords, hn::IsNaN(elements)));
  });
}

inline bool all_bits_clear(std::span<const std::byte* const> blocks, size_t bytes,
                           size_t ahead_bytes) {
  constexpr size_t kTileBytes = 4 * kCacheLineBytes;
  ahead_bytes = std::min(ahead_bytes, prefetch_bytes(blocks.size()));
  for (size_t tile = 0; tile < bytes; tile += kTileBytes) {
    Words any = hn::Zero(kWords);
    for (const std::byte* block : blocks) {
      for (size_t at = 0; at < kTileBytes; at += kLanes * sizeof(uint64_t)) {
        if (at % kCacheLineBytes == 0) prefetch_far(block + tile + at + ahead_bytes);
        any = hn::Or(any, load_words(block + tile + at));
      }
    }
    if (!hn::AllTrue(kWords, hn::Eq(any, hn::Zero(kWords)))) return false;
  }
  return true;
}

// Takes the leading digit off `rest`. Returns it plus the pivot's bits.
HWY_INLINE Words take_digit(Doubles& rest, Doubles pivot) {
  const Doubles rounded = hn::Add(rest, pivot);
  rest = hn::Sub(rest, hn::Sub(rounded, pivot));
  return bits_of(rounded);
}

// Keeps the limbs of kVectors vectors in registers while it goes through the blocks.
template <typename T, int kLimbs, size_t kVectors>
HWY_INLINE size_t split_in_registers(RawBlocks blocks, Limbs limbs, bool overwrite, size_t first,
                                     RangeFinder<T>& finder) {
  const size_t ahead_bytes = std::min(limbs.ahead_bytes, prefetch_bytes(blocks.each.size()));
  Doubles pivots[kLimbs];
  Words starts[kLimbs];  // Cancel all the pivots' bits in advance.
  for (int j = 0; j < kLimbs; ++j) {
    pivots[j] = pivot_for(limbs.unit(j));
    starts[j] = hn::Set(kWords, -blocks.each.size() * hn::GetLane(bits_of(pivots[j])));
  }
  for (; first + kVectors * kLanes <= limbs.rows * kRowElements; first += kVectors * kLanes) {
    Words sums[kVectors][kLimbs];
    for (size_t v = 0; v < kVectors; ++v) {
      for (int j = 0; j < kLimbs; ++j) {
        sums[v][j] =
            overwrite ? starts[j] : hn::Add(starts[j], get(limbs.at[j], first + v * kLanes));
      }
    }
    for (const std::byte* block : blocks.each) {
      for (size_t v = 0; v < kVectors; ++v) {
        const size_t i = first + v * kLanes;
        if (v * kLanes * sizeof(T) % kCacheLineBytes == 0)
          prefetch_far(block + i * sizeof(T) + ahead_bytes);
        Doubles rest = load_elements<T>(block, i);
        finder.see(rest);
        for (int j = kLimbs - 1; j >= 0; --j)
          sums[v][j] = hn::Add(sums[v][j], take_digit(rest, pivots[j]));
      }
    }
    for (size_t v = 0; v < kVectors; ++v) {
      for (int j = 0; j < kLimbs; ++j) put(sums[v][j], limbs.at[j], first + v * kLanes);
    }
  }
  return first;
}

template <typename T, int kLimbs>
BitRange split_into_few(RawBlocks blocks, const Limbs& limbs, bool overwrite) {
  constexpr size_t kVectors = 2;  // With more, many streams are fetched less well.
  RangeFinder<T> finder;
  const size_t done = split_in_registers<T, kLimbs, kVectors>(blocks, limbs, overwrite, 0, finder);
  if (done < limbs.rows * kRowElements)
    split_in_registers<T, kLimbs, 1>(blocks, limbs, overwrite, done, finder);
  return finder.range();
}

// Moves one digit of every number in `rests` to a limb.
HWY_INLINE void move_digits(Limb& rests, Limbs limbs, int limb) {
  const Doubles pivot = pivot_for(limbs.unit(limb));
  for (size_t i = 0; i < limbs.rows * kRowElements; i += kLanes) {
    Doubles rest = doubles_of(get(rests, i));
    add(hn::Sub(take_digit(rest, pivot), bits_of(pivot)), limbs.at[limb], i);
    put(bits_of(rest), rests, i);
  }
}

// One limb at a time, only over those that a block's own range reaches: often a few outliers are
// the only reason for so many limbs.
template <typename T, bool kMaskNonFinite>
BitRange split_into_any(RawBlocks blocks, Limbs limbs, bool overwrite) {
  const size_t count = limbs.rows * kRowElements;
  for (int j = 0; overwrite && j < limbs.count; ++j) {
    for (size_t i = 0; i < count; i += kLanes) put(hn::Zero(kWords), limbs.at[j], i);
  }
  BitRange found;
  Limb rests;
  for (const std::byte* block : blocks.each) {
    RangeFinder<T> finder;
    for (size_t i = 0; i < count; i += kLanes) {
      prefetch_far(block + i * sizeof(T) + limbs.ahead_bytes);
      const Doubles elements = load_elements<T, kMaskNonFinite>(block, i);
      finder.see(elements);
      put(bits_of(elements), rests, i);
    }
    const BitRange range = finder.range();
    if (range.empty()) continue;
    found.include(range);
    const auto limb_of = [&](int bit) {
      return std::clamp((bit - limbs.base) / kDigitBits, 0, limbs.top());
    };
    for (int j = limb_of(range.high); j >= limb_of(range.low); --j) move_digits(rests, limbs, j);
  }
  return found;
}

template <typename T>
BitRange split(RawBlocks blocks, const Limbs& limbs, bool overwrite) {
  if (blocks.mask_non_finite) return split_into_any<T, true>(blocks, limbs, overwrite);
  switch (limbs.count) {
    case 1:
      return split_into_few<T, 1>(blocks, limbs, overwrite);
    case 2:
      return split_into_few<T, 2>(blocks, limbs, overwrite);
    case 3:
      return split_into_few<T, 3>(blocks, limbs, overwrite);
    case 4:
      return split_into_few<T, 4>(blocks, limbs, overwrite);
    default:
      return split_into_any<T, false>(blocks, limbs, overwrite);
  }
}

}  // namespace lc::sum::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
