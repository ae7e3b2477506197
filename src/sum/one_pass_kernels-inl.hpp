// The sum of a whole block of doubles whose bits fit two limbs, as those of measured data do. All
// terms are read side by side, a *tile* of a few rows at a time, and its sums stay in registers
// until they are rounded or measured. So the requests to memory are spread evenly over the work.
//
// Raw terms are added as doubles. Adding one to a running sum that began as the upper limb's pivot
// keeps its leading bits, and what that lost goes to a second sum, on the lower limb's pivot. Both
// are exact if the limbs cover the terms, and their bits are then integers.

#if defined(LC_SUM_ONE_PASS_KERNELS) == defined(HWY_TARGET_TOGGLE)
#ifdef LC_SUM_ONE_PASS_KERNELS
#undef LC_SUM_ONE_PASS_KERNELS
#else
#define LC_SUM_ONE_PASS_KERNELS
#endif

#include "sum/raw_kernels-inl.hpp"
#include "sum/total_kernels-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace lc::sum::HWY_NAMESPACE {

// With more rows AVX2 runs out of registers, and AVX-512 fetches many streams less well.
inline constexpr size_t kTileRows = 2;
inline constexpr size_t kRowVectors = kRowElements / kLanes;
inline constexpr size_t kTileVectors = kTileRows * kRowVectors;
inline constexpr uint64_t kSignBit = uint64_t{1} << (kWordBits - 1);

struct Tile {
  Words low[kTileVectors];
  Words high[kTileVectors];
};

// More remainders could take the lower sum out of its pivot's binade.
static_assert(kStreams < 1 << (kTopLimbBits - kDigitBits + 1));

// A section of a plane of words and a top plane, with all that does not change from tile to tile.
// If it has only the words, their signs stand for a top field of one bit.
struct TwoPlanes {
  TwoPlanes() {}  // NOLINT(modernize-use-equals-default): an array of them need not be zeroed.
  HWY_INLINE TwoPlanes(const Section& section, const Limbs& limbs)
      : words(section.planes()),
        ahead_bytes(limbs.ahead_bytes == 0 ? 0 : SectionHeader::kBytes + section.body.size()),
        top_bits(has_tops(section) ? section.layout().top_bits() : 1),
        to_low(section.header.base - limbs.base),
        to_high(kDigitBits - to_low),
        top_to_high(to_high - top_bits),
        top_mask(((uint64_t{1} << top_bits) - 1) << (kWordBits - to_high)),
        signs(kSignBit | kSignBit >> top_bits) {}

  static bool has_tops(const Section& section) { return section.header.width > kWordBits; }
  // Top fields are added with their signs flipped, which makes each too large by this much.
  uint64_t excess() const { return kSignBit >> top_to_high; }

  const std::byte* words;
  size_t ahead_bytes;
  uint64_t top_bits;
  uint64_t to_low;  // These three are shifts.
  uint64_t to_high;
  uint64_t top_to_high;
  uint64_t top_mask;
  uint64_t signs;  // Of two top fields at the top of a word.
};

HWY_INLINE Words all(uint64_t word) { return hn::Set(kWords, word); }

HWY_INLINE void add_raws(Tile& tile, std::span<const std::byte* const> raws, size_t row,
                         size_t ahead_bytes, RangeFinder<double>& finder) {
  for (const std::byte* block : raws) {
    const std::byte* in = block + row * kRowBytes;
    for (size_t v = 0; v < kTileVectors; ++v) {
      if (v % kRowVectors == 0) prefetch_far(in + v / kRowVectors * kRowBytes + ahead_bytes);
      const Doubles term = load_elements<double>(in, v * kLanes);
      finder.see(term);
      const Doubles before = doubles_of(tile.high[v]);
      const Doubles after = hn::Add(before, term);
      tile.high[v] = bits_of(after);
      tile.low[v] = bits_of(hn::Add(doubles_of(tile.low[v]), error_of(before, term, after)));
    }
  }
}

HWY_INLINE void add_words(Tile& tile, const TwoPlanes& planes, size_t row) {
  const std::byte* in = planes.words + row * kRowBytes;
  const Words to_low = all(planes.to_low);
  const Words to_high = all(planes.to_high);
  for (size_t v = 0; v < kTileVectors; ++v) {
    if (v % kRowVectors == 0) prefetch_far(in + v / kRowVectors * kRowBytes + planes.ahead_bytes);
    const Words word = load_words(in + v * kLanes * sizeof(uint64_t));
    tile.low[v] = hn::Add(tile.low[v], digit_of(hn::Shl(word, to_low)));
    tile.high[v] = hn::Add(tile.high[v], hn::Shr(word, to_high));
  }
}

// The field is at the top of `flipped`.
HWY_INLINE void add_top(Words& high, Words flipped, const TwoPlanes& planes) {
  high = hn::Add(high, hn::And(hn::Shr(flipped, all(planes.top_to_high)), all(planes.top_mask)));
}

HWY_INLINE void add_signs(Tile& tile, const TwoPlanes& planes, size_t row) {
  const std::byte* in = planes.words + row * kRowBytes;
  for (size_t v = 0; v < kTileVectors; ++v) {
    const Words word = load_words(in + v * kLanes * sizeof(uint64_t));
    add_top(tile.high[v], hn::Xor(word, all(kSignBit)), planes);
  }
}

// The fields of a tile's two rows lie in at most two words of each column.
HWY_INLINE void add_tops(Tile& tile, const TwoPlanes& planes, size_t row) {
  const std::byte* plane = planes.words + sizeof(Limb);
  const uint64_t position = row * planes.top_bits;
  const std::byte* first = plane + position / kWordBits * kRowBytes;
  const std::byte* last = plane + (position + 2 * planes.top_bits - 1) / kWordBits * kRowBytes;
  prefetch_far(last + planes.ahead_bytes);
  for (size_t column = 0; column < kRowVectors; ++column) {
    const size_t at = column * kLanes * sizeof(uint64_t);
    Words fields = hn::Or(hn::Shl(load_words(first + at), all(position % kWordBits)),
                          hn::Shr(load_words(last + at), all(-position % kWordBits)));
    fields = hn::Xor(fields, all(planes.signs));
    for (size_t v = column; v < kTileVectors; v += kRowVectors) {
      add_top(tile.high[v], fields, planes);
      fields = hn::Shl(fields, all(planes.top_bits));
    }
  }
}

HWY_INLINE void add_limbs(Tile& tile, const Limb* limbs, size_t row, Words to_low) {
  for (size_t v = 0; v < kTileVectors; ++v) {
    const size_t element = row * kRowElements + v * kLanes;
    tile.low[v] = hn::Add(tile.low[v], hn::Add(get(limbs[0], element), to_low));
    tile.high[v] = hn::Add(tile.high[v], get(limbs[1], element));
  }
}

// Calls finish(digit, top, element) with each vector of the sums. Returns the range of the raws.
template <bool kHasSections, typename Finish>
HWY_INLINE BitRange sum_tiles(const OnePass pass, const Limbs limbs, Finish finish) {
  const Words low_pivot = bits_of(pivot_for(limbs.unit(0)));
  const Words high_pivot = bits_of(pivot_for(limbs.unit(1)));
  // What `low` is too large by. That keeps it positive, and it all carries into `high`.
  const uint64_t bias = pass.adds_to_limbs ? kSignBit : hn::GetLane(low_pivot);
  uint64_t excess = hn::GetLane(high_pivot) + (bias >> kDigitBits);
  TwoPlanes storage[kStreams];
  const std::span sections(storage, kHasSections ? pass.sections.size() : 0);
  size_t with_tops = 0;  // These come first.
  for (size_t i = 0, end = sections.size(); i < sections.size(); ++i) {
    TwoPlanes& planes = sections[TwoPlanes::has_tops(*pass.sections[i]) ? with_tops++ : --end];
    planes = TwoPlanes(*pass.sections[i], limbs);
    excess += planes.excess();
  }
  const size_t ahead_bytes = std::min(limbs.ahead_bytes, prefetch_bytes(pass.raws.size()));
  RangeFinder<double> finder;
  for (size_t row = 0; row < rows_of(kBlockElements); row += kTileRows) {
    Tile tile;
    for (size_t v = 0; v < kTileVectors; ++v) tile.low[v] = low_pivot, tile.high[v] = high_pivot;
    add_raws(tile, pass.raws, row, ahead_bytes, finder);
    for (const TwoPlanes& planes : sections) add_words(tile, planes, row);
    for (const TwoPlanes& planes : sections.first(with_tops)) add_tops(tile, planes, row);
    for (const TwoPlanes& planes : sections.subspan(with_tops)) add_signs(tile, planes, row);
    if (pass.adds_to_limbs) add_limbs(tile, limbs.at, row, hn::Sub(all(bias), low_pivot));
    for (size_t v = 0; v < kTileVectors; ++v) {
      const Words carry = hn::ShiftRight<kDigitBits>(tile.low[v]);
      finish(digit_of(tile.low[v]), hn::Sub(hn::Add(tile.high[v], carry), all(excess)),
             row * kRowElements + v * kLanes);
    }
  }
  return finder.range();
}

template <bool kHasSections>
OnePass::Outcome sum_and_round(const OnePass& pass, const Limbs& limbs) {
  auto zeros = hn::FirstN(kDoubles, 0);
  const BitRange raws = sum_tiles<kHasSections>(
      pass, limbs, [&zeros, limbs, out = pass.rounded](Words digit, Words top, size_t i) HWY_ATTR {
        const Doubles totals =
            hn::Add(value_of(top, limbs.unit(1)), value_of(digit, limbs.unit(0)));
        zeros = hn::Or(zeros, hn::Eq(totals, hn::Zero(kDoubles)));
        store_elements<double>(totals, out + i * sizeof(double));
      });
  return {raws, {.has_zeros = !hn::AllFalse(kDoubles, zeros)}};
}

template <bool kHasSections>
OnePass::Outcome sum_and_measure(const OnePass& pass, const Limbs& limbs) {
  ExtentFinder finder;
  const BitRange raws = sum_tiles<kHasSections>(
      pass, limbs, [&finder, at = limbs.at](Words digit, Words top, size_t i) HWY_ATTR {
        put(digit, at[0], i);
        put(top, at[1], i);
        finder.see(digit, top, hn::Or(digit, top));
      });
  return {raws, finder.extent(limbs)};
}

inline OnePass::Outcome sum_in_one_pass(const OnePass& pass, const Limbs& limbs) {
  if (pass.sections.empty())
    return pass.rounded ? sum_and_round<false>(pass, limbs) : sum_and_measure<false>(pass, limbs);
  return pass.rounded ? sum_and_round<true>(pass, limbs) : sum_and_measure<true>(pass, limbs);
}

}  // namespace lc::sum::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
