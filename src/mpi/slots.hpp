#pragma once

// Slots for single and double precision, whose bodies are the library's own partials. They take up
// to 270 bytes a number if nothing is known of the data, and 10 to 14 for ordinary data of a known
// range.

#include <optional>

#include "latecomer/latecomer.h"
#include "mpi/slot_layout.hpp"

namespace lc::mpi {

constexpr FloatFormat format_of(lc_type type) { return type == LC_FLOAT32 ? kSingle : kDouble; }

class Slots : public SlotLayout {
 public:
  // For the sum of `ranks` vectors of `count` numbers, which have only `exponents`, or any.
  // Each has `most_bytes` at most.
  Slots(lc_type type, uint64_t count, int ranks, std::optional<Exponents> exponents = {},
        size_t most_bytes = SIZE_MAX);

  static void add(ByteView term, std::span<std::byte> sum);

 private:
  Slots(uint64_t block_count, lc_type type, uint64_t count, int ranks,
        std::optional<Exponents> exponents);

  void fill_body(ByteView block, std::byte* body) const override;
  bool round_body(ByteView body, std::span<std::byte> block) const override;
};

}  // namespace lc::mpi
