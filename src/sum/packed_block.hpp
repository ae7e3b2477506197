#pragma once

// One block of packed doubles. The mantissas of measured values are noise, but their exponents
// huddle below the largest one, and many of the values may be zeros. So a block is
//   - a header of four bytes, all zero if every element is +0;
//   - a mask of the elements that are not +0, if flagged. Only those have a *value* below;
//   - *groups* of 64 values, in seven bytes each;
//   - *exceptions*, in two bytes each;
//   - the values that are in no group, as they are.
//
// A value is rotated left by a bit, which puts its exponent on top, and the block's base exponent
// is subtracted. That *offset* nearly always fits 56 bits. If not, an exception gives the value's
// index and the missing byte. A group is seven rows of eight words with the first 56 offsets, and
// the top bytes of each column hold one of the last eight, most significant first. Only integer
// arithmetic is used, so any pattern of bits comes back as it was.

#include "sum/block.hpp"
#include "sum/unaligned.hpp"

namespace lc::sum {

struct PackedBlock {
  enum Values : uint8_t { kNone, kMasked, kAll };

  static constexpr size_t kHeaderBytes = 4;
  static constexpr size_t kGroupElements = 64;
  static constexpr size_t kGroupBytes = 7 * kGroupElements;
  static constexpr size_t kExceptionBytes = 2;
  static constexpr int kExponents = 8;  // That an offset can tell apart.
  // Fewer would already pay for the mask, but not for the time that it takes.
  static constexpr size_t kLeastZerosToMask = 16;

  Values values = kNone;
  size_t groups = 0;
  size_t exceptions = 0;
  int base = 0;

  size_t grouped_bytes() const { return groups * kGroupBytes + exceptions * kExceptionBytes; }

  // From the lowest bit: 4 of `values`, 4 of groups, 8 of exceptions, and 16 of base.
  static PackedBlock read(const std::byte* in) {
    const auto bits = load<uint32_t>(in);
    return {static_cast<Values>(bits & 0xf), bits >> 4 & 0xf, bits >> 8 & 0xff,
            static_cast<int>(bits >> 16)};
  }
  void write(std::byte* out) const {
    store<uint32_t>(values | groups << 4 | exceptions << 8 | base << 16, out);
  }
};

}  // namespace lc::sum
