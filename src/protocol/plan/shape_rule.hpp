#pragma once

// The rule that gives a vector its piece size and row length, from what the job has observed.
//
// A piece should be large enough to pay for its message, and small enough to keep a pipeline full.
// Both hold for a piece that a node gets through in a few times the cost of a message. That cost
// follows from the round trip, and the node's throughput from how long such calls take. So pieces
// grow on a fast link, and shrink when queues slow it down. They also shrink when one node is far
// later than the rest: the others' work is then done, and filling the pipeline is a larger part of
// what remains.
//
// A call that overlaps others, as one part of a vector does, is no short vector: the parts fill the
// pipeline together. On a card it gets the pieces that all of them would get as one vector. But
// every part has the same few roots, so their work is spread over longer rows and short upper
// levels.
//
// Short rows spread the load over more roots, and bring fewer senders to one link. Long ones save
// hops, which pays only for a vector of a few pieces. The figures are in journal/plan-rule.md.

#include "protocol/plan/planner.hpp"

namespace lc::protocol {

// For the calls of one size.
struct Conditions {
  Duration round_trip;
  // From the last arrival to the commit. Zero until such a call has been seen.
  Duration exposed{0};
  bool one_node_late = false;
  // Of the calls that are in flight with it, as the parts of one vector are, if that is more.
  uint64_t train_bytes = 0;
  uint32_t ranks_per_node = 1;
  bool costly_sends = false;  // Whether one is a large part of a hop: see hop_length.hpp.
};

// The piece size of `current` is kept unless it is well off, so that noise changes no plan.
Shape choose_shape(uint64_t call_bytes, const Conditions& conditions, Shape current,
                   uint32_t node_count, const Tuning& tuning);

}  // namespace lc::protocol
