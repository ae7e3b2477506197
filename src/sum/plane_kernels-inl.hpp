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
  HWY_INLINE Place(const Limbs& limbs, unsigned position, unsigned bits)
      : ahead_bytes(limbs.ahead_bytes) {
    const int first = std::min<int>(position / kDigitBits, limbs.top());
    at = limbs.at + first;
    offset = position - first * kDigitBits;
    span = std::min<int>(ceil_div(offset + bits, kDigitBits), limbs.count - first);
  }

  Limb* at;
  int offset;
  int span;
  size_t ahead_bytes;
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
    field =
        hn::Or(field, hn::ShiftLeftSame(get(place.at[j], element), j * kDigitBits - place.offset));
  }
  return field;
}

template <int kSpan>
HWY_INLINE void unpack_words(const std::byte* plane, size_t rows, Place place) {
  HWY_UNROLL(4)
  for (size_t i = 0; i < rows * kRowElements; i += kLanes) {
    const std::byte* in = plane + i * sizeof(uint64_t);
    prefetch_far(in + place.ahead_bytes);
    add_field<kSpan, false>(load_words(in), place, i);
  }
}

template <int kSpan>
HWY_INLINE void pack_words(Place place, size_t rows, std::byte* plane) {
  HWY_UNROLL(4)
  for (size_t i = 0; i < rows * kRowElements; i += kLanes) {
    std::byte* out = plane + i * sizeof(uint64_t);
    store_words(get_field<kSpan>(place, i), out);
  }
}

// Calls use(field, element) with each vector of a top plane's fields, sign-extended.
template <typename Use>
HWY_INLINE void read_top(const std::byte* plane, size_t rows, int bits, Place place, Use use) {
  for (size_t column = 0; column < kRowElements; column += kLanes) {
    const std::byte* in = plane + column * sizeof(uint64_t);
    Words unread = hn::Zero(kWords);  // At the top of the word.
    int unread_bits = 0;
    for (size_t i = column; i < rows * kRowElements; i += kRowElements) {
      Words field = unread;
      if (HWY_LIKELY(unread_bits >= bits)) {
        unread = hn::ShiftLeftSame(unread, bits);
      } else {
        prefetch_far(in + place.ahead_bytes);
        const Words next = load_words(in);
        in += kRowBytes;
        field = hn::Or(field, hn::ShiftRightSame(next, unread_bits));
        unread = hn::ShiftLeftSame(hn::Add(next, next), bits - unread_bits - 1);
        unread_bits += kWordBits;
      }
      unread_bits -= bits;
      use(shift_right<true>(field, kWordBits - bits), i);
    }
  }
}

// Writes a top plane of the low `bits` bits of field_at(element).
template <typename FieldAt>
HWY_INLINE void write_top(std::byte* plane, size_t rows, int bits, FieldAt field_at) {
  const Words mask = hn::Set(kWords, ~uint64_t{0} >> (kWordBits - bits));
  for (size_t column = 0; column < kRowElements; column += kLanes) {
    std::byte* out = plane + column * sizeof(uint64_t);
    Words pending = hn::Zero(kWords);  // At the bottom of the word, under bits that will fall off.
    int free_bits = kWordBits;
    for (size_t i = column; i < rows * kRowElements; i += kRowElements) {
      const Words field = hn::And(field_at(i), mask);
      if (HWY_LIKELY(free_bits > bits)) {
        pending = hn::Or(hn::ShiftLeftSame(pending, bits), field);
      } else {
        const Words earlier = hn::ShiftLeftSame(hn::Add(pending, pending), free_bits - 1);
        store_words(hn::Or(earlier, hn::ShiftRightSame(field, bits - free_bits)), out);
        out += kRowBytes;
        pending = field;
        free_bits += kWordBits;
      }
      free_bits -= bits;
    }
    if (free_bits < kWordBits) store_words(hn::ShiftLeftSame(pending, free_bits), out);
  }
}

template <int kSpan>
HWY_INLINE void unpack_top(const std::byte* plane, size_t rows, int bits, Place place) {
  read_top(plane, rows, bits, place,
           [=](Words field, size_t i) HWY_ATTR { add_field<kSpan, true>(field, place, i); });
}

template <int kSpan>
HWY_INLINE void pack_top(Place place, size_t rows, int bits, std::byte* plane) {
  write_top(plane, rows, bits, [=](size_t i) HWY_ATTR { return get_field<kSpan>(place, i); });
}

// The last whole word and the top field usually share two limbs, and then take one pass together.
HWY_INLINE bool is_last_pair(const Limbs& limbs, Place word, int words_left) {
  return words_left == 1 && word.at + 1 == limbs.at + limbs.top();
}

HWY_INLINE void unpack_last_pair(const std::byte* planes, size_t rows, int bits, Place place) {
  read_top(planes + rows * kRowBytes, rows, bits, place, [=](Words top, size_t i) HWY_ATTR {
    const std::byte* in = planes + i * sizeof(uint64_t);
    prefetch_far(in + place.ahead_bytes);
    const Words word = load_words(in);
    const Words high = hn::Or(hn::ShiftRightSame(word, kDigitBits - place.offset),
                              hn::ShiftLeftSame(top, kWordBits - kDigitBits + place.offset));
    add(digit_of(hn::ShiftLeftSame(word, place.offset)), place.at[0], i);
    add(high, place.at[1], i);
  });
}

HWY_INLINE void pack_last_pair(Place place, size_t rows, int bits, std::byte* planes) {
  write_top(planes + rows * kRowBytes, rows, bits, [=](size_t i) HWY_ATTR {
    // The field ends well below the limb's top, so the sign need not be kept.
    const Words top =
        hn::ShiftRightSame(get(place.at[1], i), kWordBits - kDigitBits + place.offset);
    std::byte* out = planes + i * sizeof(uint64_t);
    store_words(get_field<2>(place, i), out);
    return top;
  });
}

// No limb can hold a whole word, so those span two or three.
inline void unpack(const std::byte* planes, int width, int shift, const Limbs& limbs) {
  const size_t rows = limbs.rows;
  const PlaneLayout layout{width, rows * kRowElements};
  const int bits = layout.top_bits();
  for (int words = layout.whole_words(); words > 0; --words) {
    const Place place(limbs, shift, kWordBits);
    if (is_last_pair(limbs, place, words)) return unpack_last_pair(planes, rows, bits, place);
    if (place.span == 2) unpack_words<2>(planes, rows, place);
    if (place.span == 3) unpack_words<3>(planes, rows, place);
    planes += rows * kRowBytes;
    shift += kWordBits;
  }
  const Place place(limbs, shift, bits);
  if (place.span == 1) unpack_top<1>(planes, rows, bits, place);
  if (place.span == 2) unpack_top<2>(planes, rows, bits, place);
  if (place.span == 3) unpack_top<3>(planes, rows, bits, place);
}

inline void pack(const Limbs& limbs, int width, int shift, std::byte* planes) {
  const size_t rows = limbs.rows;
  const PlaneLayout layout{width, rows * kRowElements};
  const int bits = layout.top_bits();
  for (int words = layout.whole_words(); words > 0; --words) {
    const Place place(limbs, shift, kWordBits);
    if (is_last_pair(limbs, place, words)) return pack_last_pair(place, rows, bits, planes);
    if (place.span == 2) pack_words<2>(place, rows, planes);
    if (place.span == 3) pack_words<3>(place, rows, planes);
    planes += rows * kRowBytes;
    shift += kWordBits;
  }
  const Place place(limbs, shift, bits);
  if (place.span == 1) pack_top<1>(place, rows, bits, planes);
  if (place.span == 2) pack_top<2>(place, rows, bits, planes);
  if (place.span == 3) pack_top<3>(place, rows, bits, planes);
}

}  // namespace lc::sum::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
