// Packs and unpacks one block of doubles: see packed_block.hpp.

#if defined(LC_SUM_PACKING_KERNELS) == defined(HWY_TARGET_TOGGLE)
#ifdef LC_SUM_PACKING_KERNELS
#undef LC_SUM_PACKING_KERNELS
#else
#define LC_SUM_PACKING_KERNELS
#endif

#include "sum/element_list.hpp"
#include "sum/lanes-inl.hpp"
#include "sum/packed_block.hpp"

HWY_BEFORE_NAMESPACE();
namespace lc::sum::HWY_NAMESPACE {

inline constexpr int kExponentShift = 53;  // Once the sign has been rotated to the bottom.
inline constexpr int kShortBits = 56;
inline constexpr size_t kShortRows = kRowElements - 1;  // Of a group.

struct Survey {
  ElementMask non_zeros;
  int top_exponent;
};

// This pass is short, so it asks for only the first half of the next block.
HWY_INLINE Survey survey(const std::byte* doubles, size_t ahead_bytes) {
  auto greatest = hn::Zero(kHalves);
  const ElementMask non_zeros = mask_where(rows_of(kBlockElements), [&](size_t i) HWY_ATTR {
    if (i % (2 * kRowElements) == 0) hwy::Prefetch(doubles + i * sizeof(double) / 2 + ahead_bytes);
    const Words bits = load_words(doubles + i * sizeof(double));
    greatest = hn::Max(greatest, hn::BitCast(kHalves, hn::Add(bits, bits)));
    return hn::Ne(bits, hn::Zero(kWords));
  });
  return {non_zeros, highest_exponent(greatest)};
}

HWY_INLINE Words offset_of(Words bits, int base) {
  return hn::Sub(hn::RotateRight<kWordBits - 1>(bits),
                 hn::Set(kWords, static_cast<uint64_t>(base) << kExponentShift));
}

// Writes a group, and its offsets in full. Returns a bit for each that was too long.
HWY_INLINE uint64_t shorten(const std::byte* doubles, int base, uint64_t* offsets, std::byte* out) {
  const Words low_bits = hn::Set(kWords, (uint64_t{1} << kShortBits) - 1);
  uint64_t exceptions = 0;
  for (size_t column = 0; column < kRowElements; column += kLanes) {
    const auto take = [&](size_t row) HWY_ATTR {
      const size_t i = row * kRowElements + column;
      const Words offset = offset_of(load_words(doubles + i * sizeof(double)), base);
      hn::Store(offset, kWords, offsets + i);
      exceptions |= bits_of_mask(hn::Ne(hn::AndNot(low_bits, offset), hn::Zero(kWords))) << i;
      return offset;
    };
    Words last = take(kShortRows);
    HWY_UNROLL(7)
    for (size_t row = 0; row < kShortRows; ++row) {
      last = hn::ShiftLeft<kWordBits - kShortBits>(last);
      store_words(hn::OrAnd(hn::AndNot(low_bits, last), low_bits, take(row)),
                  out + row * kRowBytes + column * sizeof(uint64_t));
    }
  }
  return exceptions;
}

HWY_INLINE void lengthen(const std::byte* group, int base, std::byte* doubles) {
  const Words low_bits = hn::Set(kWords, (uint64_t{1} << kShortBits) - 1);
  const Words base_bits = hn::Set(kWords, static_cast<uint64_t>(base) << kExponentShift);
  for (size_t column = 0; column < kRowElements; column += kLanes) {
    const auto give = [&](Words offset, size_t row) HWY_ATTR {
      store_words(hn::RotateRight<1>(hn::Add(offset, base_bits)),
                  doubles + row * kRowBytes + column * sizeof(double));
    };
    Words last = hn::Zero(kWords);
    HWY_UNROLL(7)
    for (size_t row = 0; row < kShortRows; ++row) {
      const Words words = load_words(group + row * kRowBytes + column * sizeof(uint64_t));
      last = hn::Or(hn::ShiftLeft<kWordBits - kShortBits>(last), hn::ShiftRight<kShortBits>(words));
      give(hn::And(words, low_bits), row);
    }
    give(last, kShortRows);
  }
}

HWY_INLINE void prefetch(const std::byte* first, size_t bytes) {
  for (size_t at = 0; at < bytes; at += kCacheLineBytes) hwy::Prefetch(first + at);
}

// Writes the groups and the exceptions of `block`, unless there are too many of those to gain.
HWY_INLINE void pack_groups(const std::byte* values, PackedBlock& block, size_t ahead_bytes,
                            std::byte* out) {
  Limb offsets;
  ElementMask exceptions;
  for (size_t group = 0; group < block.groups; ++group) {
    const size_t first = group * PackedBlock::kGroupElements;
    std::byte* const rows = out + group * PackedBlock::kGroupBytes;
    prefetch(values + ahead_bytes + (kBlockElements + first) * sizeof(double) / 2,
             PackedBlock::kGroupElements * sizeof(double) / 2);
    prefetch(rows + ahead_bytes, PackedBlock::kGroupBytes);
    exceptions.words[group] =
        shorten(values + first * sizeof(double), block.base, offsets.of + first, rows);
  }
  if (exceptions.count() * PackedBlock::kExceptionBytes >=
      block.groups * PackedBlock::kGroupElements) {
    block.groups = 0;
    return;
  }
  block.exceptions = exceptions.count();
  out += block.groups * PackedBlock::kGroupBytes;
  exceptions.for_each([&](size_t i) {
    store<uint16_t>(offsets.of[i] >> kShortBits << 8 | i, out);
    out += PackedBlock::kExceptionBytes;
  });
}

inline size_t pack_block(const std::byte* doubles, size_t count, size_t ahead_bytes,
                         std::byte* out) {
  const Survey found = survey(doubles, ahead_bytes);
  const size_t non_zeros = found.non_zeros.count();
  PackedBlock block;
  if (non_zeros > 0) {
    block.base = std::max(found.top_exponent - PackedBlock::kExponents + 1, 0);
    block.values = non_zeros + PackedBlock::kLeastZerosToMask <= count ? PackedBlock::kMasked
                                                                       : PackedBlock::kAll;
  }
  std::byte* body = out + PackedBlock::kHeaderBytes;
  Limb compressed;
  if (block.values != PackedBlock::kAll) {
    prefetch(doubles + ahead_bytes + sizeof(Limb) / 2, sizeof(Limb) / 2);
    count = non_zeros;
  }
  if (block.values == PackedBlock::kMasked) {
    store(found.non_zeros, body);
    body += sizeof(ElementMask);
    const ElementList elements(found.non_zeros);
    for (size_t k = 0; k < count; ++k) compressed.of[k] = load<uint64_t>(doubles, elements[k]);
    doubles = reinterpret_cast<const std::byte*>(compressed.of);
  }
  block.groups = count / PackedBlock::kGroupElements;
  pack_groups(doubles, block, ahead_bytes, body);
  const size_t grouped = block.groups * PackedBlock::kGroupElements;
  body += block.grouped_bytes();
  std::memcpy(body, doubles + grouped * sizeof(double), (count - grouped) * sizeof(double));
  block.write(out);
  return body + (count - grouped) * sizeof(double) - out;
}

// `body` has been checked to be long enough for `count` values.
HWY_INLINE void unpack_values(const std::byte* body, PackedBlock block, size_t count,
                              size_t ahead_bytes, std::byte* values) {
  for (size_t group = 0; group < block.groups; ++group) {
    std::byte* const doubles = values + group * PackedBlock::kGroupElements * sizeof(double);
    prefetch(body + ahead_bytes, PackedBlock::kGroupBytes);
    prefetch(doubles + ahead_bytes, PackedBlock::kGroupElements * sizeof(double));
    lengthen(body, block.base, doubles);
    body += PackedBlock::kGroupBytes;
  }
  const size_t grouped = block.groups * PackedBlock::kGroupElements;
  for (size_t k = 0; k < block.exceptions; ++k, body += PackedBlock::kExceptionBytes) {
    const uint64_t exception = load<uint16_t>(body);
    const size_t i = exception & 0xff;
    if (i >= grouped) continue;
    const uint64_t rotated = std::rotl(load<uint64_t>(values, i), 1);
    store(std::rotr(rotated + (exception >> 8 << kShortBits), 1), values, i);
  }
  if (count > grouped)
    std::memcpy(values + grouped * sizeof(double), body, (count - grouped) * sizeof(double));
}

inline bool unpack_block(ByteView& in, size_t count, size_t ahead_bytes, std::byte* doubles) {
  if (in.size() < PackedBlock::kHeaderBytes) return false;
  const PackedBlock block = PackedBlock::read(in.data());
  ByteView body = in.subspan(PackedBlock::kHeaderBytes);
  ElementMask present;
  if (block.values == PackedBlock::kMasked) {
    if (body.size() < sizeof present) return false;
    present = load<ElementMask>(body.data());
    present &= ElementMask::first(count);
    body = body.subspan(sizeof present);
  }
  const size_t values = block.values == PackedBlock::kAll ? count : present.count();
  const size_t grouped = block.groups * PackedBlock::kGroupElements;
  const size_t bytes = block.grouped_bytes() + (values - grouped) * sizeof(double);
  if (grouped > values || body.size() < bytes) return false;
  in = body.subspan(bytes);

  if (block.values == PackedBlock::kAll) {
    unpack_values(body.data(), block, values, ahead_bytes, doubles);
    return true;
  }
  std::memset(doubles, 0, count * sizeof(double));
  if (values == 0) return true;
  Limb compressed;
  unpack_values(body.data(), block, values, 0, reinterpret_cast<std::byte*>(compressed.of));
  if (ahead_bytes > 0) prefetch(in.data(), bytes + kCacheLineBytes);
  const ElementList elements(present);
  for (size_t k = 0; k < values; ++k) store(compressed.of[k], doubles, elements[k]);
  return true;
}

}  // namespace lc::sum::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
