#pragma once

// Whether a row finishes sooner if its slowest nodes decline their shares.
//
// In a row of n, a node that owns a part s of the pieces sends 1 - s vectors of contributions and
// (n - 1) s of results, and receives as much. Substitutes own more, so declining pays only for a
// node that is slower than the slowest of them by the ratio of their loads.

#include <span>

#include "protocol/core/operation.hpp"

namespace lc::protocol {

// That ratio, if so many nodes of a row decline. Infinite if they are more than half.
double break_even(const Operation& operation, uint32_t declining);

// By what factor this node's slowdown exceeds the row's, were it to decline together with all that
// are slower, and any others that it pays to include. `others` has the slowdowns above 1 of the
// row's other owners, the largest first, and `declined` nodes own nothing already.
double gain_of_declining(const Operation& operation, double slowdown,
                         std::span<const double> others, uint32_t declined);

}  // namespace lc::protocol
