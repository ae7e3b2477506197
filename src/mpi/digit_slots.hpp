#pragma once

// Slots for the floating types that the library lacks: half, extended and quadruple precision.
//
// A finite number is a whole multiple of its type's least one, and that multiple has at most five
// *digits* of 32 bits that are not zero. Each number has a slot that lists those, with their
// places. Slots are added place by place, without carries, so the order cannot matter. Only the
// total is carried through and rounded, to the nearest number, ties to even. A slot takes 40 bytes
// for each rank, up to 8 KiB, and about 64 in all for ordinary data of a known range.

#include <optional>

#include "mpi/slots.hpp"

namespace lc::mpi {

struct FloatFormat {
  int bytes;
  int exponent_bits;
  int fraction_bits;
  bool stores_leading_bit = false;
};

inline constexpr FloatFormat kHalf{2, 5, 10};
inline constexpr FloatFormat kBfloat{2, 8, 7};
inline constexpr FloatFormat kExtended{16, 15, 63, true};  // Of the x87.
inline constexpr FloatFormat kQuadruple{16, 15, 112};

Exponents exponents_of(FloatFormat format, ByteView numbers);

class DigitSlots : public SlotLayout {
 public:
  DigitSlots(FloatFormat format, uint64_t count, int ranks, std::optional<Exponents> exponents);

  uint64_t size() const override { return count_; }
  size_t bytes_each() const override { return bytes_each_; }
  void fill(uint64_t index, const std::byte* in, std::byte* slot) const override;
  // As Slots::add.
  static void add(ByteView term, std::span<std::byte> sum);
  bool round(uint64_t index, const std::byte* slot, uint64_t offset,
             std::span<std::byte> out) const override;

 private:
  uint32_t seal_of(uint64_t index) const;

  FloatFormat format_;
  uint64_t count_;
  size_t bytes_each_;
};

}  // namespace lc::mpi
