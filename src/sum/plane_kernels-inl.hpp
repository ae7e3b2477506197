// Between limbs and the planes of a packed section (see section.hpp), one plane at a time.

#if defined(LC_SUM_PLANE_KERNELS) == defined(HWY_TARGET_TOGGLE)
#ifdef LC_SUM_PLANE_KERNELS
#undef LC_SUM_PLANE_KERNELS
#else
#define LC_SUM_PLANE_KERNELS
#endif

#include "sum/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace lc::sum::HWY_NAMESPACE {

// Where a field lies: from bit `offset` of one limb, over `span` limbs, which is 1, 2 or 3.
struct Place {
  HWY_INLINE Place(const Limbs& limbs, unsigned position, unsigned bits) {
    const int first = std::min<int>(position / kDigitBits, limbs.top());
    at = limbs.at + first;
    offset = position - first * kDigitBits;
    span = std::min<int>(ceil_div(offset + bits, kDigitBits), limbs.count - first);
  }

  Limb* at;
  int offset;
  int span;
};

template <int kSpan, bool kIsSigned>
HWY_INLINE void add_field(Words field, Place place, size_t element) {
  const Words low = hn::ShiftLeftSame(field, place.offset);
  add(kSpan == 1 ? low : digit_of(low), place.at[0], element);
  if constexpr (kSpan == 1) return;
  const Words high = shift_right<kIsSigned>(field, kDigitBits - place.offset);
  add(kSpan == 2 ? high : digit_of(high), place.at[1], element);
  if constexpr (kSpan == 3) add(shift_right<kIsSigned>(high, kDigitBits), place.at[2], element);
}

// Bits above the field's are arbitrary.
template <int kSpan>
HWY_INLINE Words get_field(Place place, size_t element) {
  Words field = shift_right<kSpan == 1>(get(place.at[0], element), place.offset);
  for (int j = 1; j < kSpan; ++j) {
    field = hn::Or(field, hn::ShiftLeftSame(get(place.at[j], element), j * kDigitBits - place.offset));
  }
  return field;
}

template <int kSpan>
HWY_INLINE void unpack_words(const std::byte* plane, size_t rows, Place place) {
  HWY_UNROLL(4)
  for (size_t i = 0; i < rows * kRowElements; i += kLanes) {
    const std::byte* in = plane + i * sizeof(uint64_t);
    prefetch_later(in);
    add_field<kSpan, false>(load_words(in), place, i);
  }
}

template <int kSpan>
HWY_INLINE void pack_words(Place place, size_t rows, std::byte* plane) {
  HWY_UNROLL(4)
  for (size_t i = 0; i < rows * kRowElements; i += kLanes) {
    std::byte* out = plane + i * sizeof(uint64_t);
    prefetch_later(out);
    store_words(get_field<kSpan>(place, i), out);
  }
}

template <int kSpan>
HWY_INLINE void unpack_top(const std::byte* plane, size_t rows, int bits, Place place) {
  for (size_t column = 0; column < kRowElements; column += kLanes) {
    const std::byte* in = plane + column * sizeof(uint64_t);
    Words unread = hn::Zero(kWords);  // At the top of the word.
    int unread_bits = 0;
    for (size_t i = column; i < rows * kRowElements; i += kRowElements) {
      Words field = unread;
      if (unread_bits >= bits) {
        unread = hn::ShiftLeftSame(unread, bits);
      } else {
        prefetch_later(in);
        const Words next = load_words(in);
        in += kRowBytes;
        field = hn::Or(field, hn::ShiftRightSame(next, unread_bits));
        unread = hn::ShiftLeftSame(hn::Add(next, next), bits - unread_bits - 1);
        unread_bits += kWordBits;
      }
      unread_bits -= bits;
      add_field<kSpan, true>(shift_right<true>(field, kWordBits - bits), place, i);
    }
  }
}

template <int kSpan>
HWY_INLINE void pack_top(Place place, size_t rows, int bits, std::byte* plane) {
  for (size_t column = 0; column < kRowElements; column += kLanes) {
    std::byte* out = plane + column * sizeof(uint64_t);
    Words pending = hn::Zero(kWords);  // At the top of the word.
    int pending_bits = 0;
    for (size_t i = column; i < rows * kRowElements; i += kRowElements) {
      const Words field = hn::ShiftLeftSame(get_field<kSpan>(place, i), kWordBits - bits);
      pending = hn::Or(pending, hn::ShiftRightSame(field, pending_bits));
      if (pending_bits + bits >= kWordBits) {
        prefetch_later(out);
        store_words(pending, out);
        out += kRowBytes;
        pending = hn::ShiftLeftSame(hn::Add(field, field), kWordBits - 1 - pending_bits);
        pending_bits -= kWordBits;
      }
      pending_bits += bits;
    }
    if (pending_bits > 0) store_words(pending, out);
  }
}

inline void unpack(const std::byte* planes, int width, int shift, const Limbs& limbs) {
  const size_t rows = limbs.rows;
  const PlaneLayout layout{width, rows * kRowElements};
  for (int word = 0; word < layout.whole_words(); ++word) {
    // No limb can hold a whole word.
    const Place place(limbs, shift, kWordBits);
    if (place.span == 2) unpack_words<2>(planes, rows, place);
    if (place.span == 3) unpack_words<3>(planes, rows, place);
    planes += rows * kRowBytes;
    shift += kWordBits;
  }
  const int bits = layout.top_bits();
  const Place place(limbs, shift, bits);
  if (place.span == 1) unpack_top<1>(planes, rows, bits, place);
  if (place.span == 2) unpack_top<2>(planes, rows, bits, place);
  if (place.span == 3) unpack_top<3>(planes, rows, bits, place);
}

inline void pack(const Limbs& limbs, int width, int shift, std::byte* planes) {
  const size_t rows = limbs.rows;
  const PlaneLayout layout{width, rows * kRowElements};
  for (int word = 0; word < layout.whole_words(); ++word) {
    const Place place(limbs, shift, kWordBits);
    if (place.span == 2) pack_words<2>(place, rows, planes);
    if (place.span == 3) pack_words<3>(place, rows, planes);
    planes += rows * kRowBytes;
    shift += kWordBits;
  }
  const int bits = layout.top_bits();
  const Place place(limbs, shift, bits);
  if (place.span == 1) pack_top<1>(place, rows, bits, planes);
  if (place.span == 2) pack_top<2>(place, rows, bits, planes);
  if (place.span == 3) pack_top<3>(place, rows, bits, planes);
}

}  // namespace lc::sum::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
