#pragma once

// Slots for the floating types that the library lacks: half, extended and quadruple precision.
//
// A finite number is a whole multiple of its type's least one, and that multiple has at most five
// *digits* of 32 bits that are not zero. Each number has a slot that lists those, with their
// places. Slots are added place by place, without carries, so the order cannot matter. Only the
// total is carried through and rounded, to the nearest number, ties to even. A slot takes 40 bytes
// for each rank, up to 8 KiB, and about 68 in all for ordinary data of a known range.

#include <optional>

#include "mpi/slot_layout.hpp"

namespace lc::mpi {

class DigitSlots : public SlotLayout {
 public:
  DigitSlots(FloatFormat format, uint64_t count, int ranks, std::optional<Exponents> exponents);

  static void add(ByteView term, std::span<std::byte> sum);

 private:
  void fill_body(ByteView block, std::byte* body) const override;
  bool round_body(ByteView body, std::span<std::byte> block) const override;
};

}  // namespace lc::mpi
