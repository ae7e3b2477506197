#pragma once

#include "sum/reduction.hpp"

namespace lc::sum {

// Every reduction but the exact sums. `reduction` is defined, and all buffers hold `count`
// elements.
void reduce_elementwise(Reduction reduction, size_t count, std::span<const Operand> operands,
                        std::byte* out);

// The Highway target that calls are dispatched to.
int64_t dispatched_target();

}  // namespace lc::sum
