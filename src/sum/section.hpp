#pragma once

// The wire form of a partial sum: its blocks one after another, the last perhaps short. A block is
// the sum of one or more *sections*, each a 4-byte header and a body.
//
// A *verbatim* section's body is raw elements. A *packed* section's body is
//   - the elements that are infinite, as two masks (+ and -; a NaN is in both), if flagged;
//   - the elements that are -0, as a mask, if flagged;
//   - the elements that have an integer below, as a mask, if flagged; otherwise all have one;
//   - integers of `width` bits in two's complement, which count units of 2^base;
//   - if flagged as truncated, a double: the *slack*. Each element's true value is at least what
//   the
//     section says, and at most that much more.
// The integers are cut into *fields*, lowest first: as many of 64 bits as leave a top field of 1 to
// 64, which is widened to a multiple of two. Each field has its own *plane* of rows of eight
// words. Column c of a plane is a stream of bits, most significant first, with the field of
// integers c, c + 8, c + 16 and so on. So a vector unit packs and unpacks with shifts alone. If
// there are fewer than eight integers, the rows are only that long.
//
// A block of +0 is a header of four zero bytes.
//
// A block is normally one packed section. If that would be larger than the sections of its
// operands, as when magnitudes are very far apart, it is those sections instead. So a partial is
// never larger than its raw inputs and a header for each.

#include <optional>

#include "base/types.hpp"
#include "sum/block.hpp"
#include "sum/unaligned.hpp"

namespace lc::sum {

struct SectionHeader {
  enum Flag : uint8_t {
    kMore = 1,  // Another section of this block follows.
    kVerbatim = 2,
    kInfinities = 4,
    kMinusZeros = 8,
    kSparse = 16,
    kTruncated = 32,
  };
  static constexpr size_t kBytes = 4;

  uint8_t flags = 0;
  int width = 0;
  int base = kLowestBit<double>;

  bool has(Flag flag) const { return (flags & flag) != 0; }
  void set(Flag flag, bool on) { flags = on ? flags | flag : flags & ~flag; }

  size_t mask_bytes() const {
    return sizeof(ElementMask) * (2 * has(kInfinities) + has(kMinusZeros) + has(kSparse));
  }
  BitRange range() const { return width == 0 ? BitRange{} : BitRange{base, base + width - 1}; }

  // From the lowest bit: 8 of flags, 12 of width, and 12 of base.
  static SectionHeader read(const std::byte* in) {
    const auto bits = load<uint32_t>(in);
    return {static_cast<uint8_t>(bits), static_cast<int>(bits >> 8 & 0xfff),
            static_cast<int>(bits >> 20) + kLowestBit<double>};
  }
  void write(std::byte* out) const {
    store(flags | width << 8 | static_cast<uint32_t>(base - kLowestBit<double>) << 20, out);
  }
};

// The planes of a packed section.
struct PlaneLayout {
  // This many bits from each row of a whole block fill one word.
  static constexpr int kGranuleBits = kWordBits / rows_of(kBlockElements);

  int width;
  size_t integers;

  int whole_words() const { return (width - 1) / kWordBits; }
  int top_bits() const { return round_up(width - kWordBits * whole_words(), kGranuleBits); }
  size_t rows() const { return rows_of(integers); }
  size_t word_rows() const { return ceil_div(rows() * round_up(width, kGranuleBits), kWordBits); }
  size_t row_bytes() const { return std::min(integers, kRowElements) * sizeof(uint64_t); }
  size_t bytes() const { return word_rows() * row_bytes(); }
};

// The bits by which a sum of 2^64 numbers can outgrow them, and one for its sign.
inline constexpr int kGrowthBits = 65;

// What has been checked of a section, and so is not read again: its sender may be changing it.
struct Section {
  SectionHeader header;
  uint32_t integers = 0;
  ElementMask present;  // Only if sparse.
  double slack = 0;
  ByteView body;

  PlaneLayout layout() const { return {header.width, integers}; }
  const std::byte* planes() const { return body.data() + header.mask_bytes(); }
  ElementMask plus_infinities() const { return load<ElementMask>(body.data(), 0); }
  ElementMask minus_infinities() const { return load<ElementMask>(body.data(), 1); }
  ElementMask minus_zeros() const {
    return load<ElementMask>(body.data(), header.has(SectionHeader::kInfinities) ? 2 : 0);
  }
};

// Takes a section of `count` elements of type T from the front of `in`. False if it is malformed.
template <typename T>
inline bool read_section(ByteView& in, size_t count, Section& section) {
  if (in.size() < SectionHeader::kBytes) return false;
  const SectionHeader header = SectionHeader::read(in.data());
  const ByteView rest = in.subspan(SectionHeader::kBytes);
  section.header = header;
  section.integers = count;
  size_t body_bytes = count * sizeof(T);
  if (!header.has(SectionHeader::kVerbatim)) {
    const BitRange range = header.range();
    if (range.low < kLowestBit<T> || range.high >= kHighestBit<T> + kGrowthBits) return false;
    body_bytes = header.mask_bytes();
    if (header.has(SectionHeader::kSparse)) {
      if (rest.size() < body_bytes) return false;
      section.present = load<ElementMask>(rest.data() + body_bytes - sizeof(ElementMask));
      section.present &= ElementMask::first(count);
      section.integers = section.present.count();
    }
    body_bytes += section.layout().bytes();
    if (header.has(SectionHeader::kTruncated)) {
      if (rest.size() < body_bytes + sizeof(double)) return false;
      section.slack = load<double>(rest.data() + body_bytes);
      if (!(section.slack > 0)) return false;
      body_bytes += sizeof(double);
    }
  }
  if (rest.size() < body_bytes) return false;
  section.body = rest.first(body_bytes);
  in = rest.subspan(body_bytes);
  return true;
}

}  // namespace lc::sum
