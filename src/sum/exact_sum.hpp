#pragma once

#include "sum/reduction.hpp"

namespace lc::sum {

// partial_capacity_bytes() and combine() for the exact sums and averages. The type is a float, the
// sizes of raw buffers have been checked, and the floating-point environment is the default.
// Partials need less room if it is known that the exponents of the inputs that are finite and not
// zero differ by at most `spread`.
size_t exact_capacity_bytes(lc_type type, size_t count, uint64_t ranks, int spread = INT16_MAX);
std::optional<size_t> sum_exactly(Reduction reduction, size_t count,
                                  std::span<const Operand> operands, Form out_form,
                                  std::span<std::byte> out);
// Of so many whole blocks at the front of a partial, or as many as are well-formed.
size_t bytes_of_blocks(lc_type type, size_t blocks, ByteView partial);

}  // namespace lc::sum
