#pragma once

// Where the search for a plan starts. In a short or a noisy run it is also where the search ends.
//
// A piece should be large enough to pay for its message and small enough to keep a pipeline full. A
// round trip is mostly the cost of two messages, so the piece grows with it, and it grows slowly
// with the vector. Long rows save hops, but with few pieces they crowd the links of a few owners.
// The figures are from journal/online-selection.md.

#include "protocol/plan/planner.hpp"

namespace lc::protocol {

// For a whole operation.
uint32_t starting_piece_bytes(Duration round_trip);
// For calls of a size class, given that figure.
Shape starting_shape(size_t size, uint32_t piece_bytes, uint32_t nodes, const Tuning& tuning);

}  // namespace lc::protocol
