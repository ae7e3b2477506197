#pragma once

// The classic fixed allreduces, each described by what one node does with one piece. They are the
// baselines.
//
// The node has a *running sum* of the piece, at first that of its own ranks, and goes through a
// *path* of steps, each with a different partner. If the last step gives the sum away, the
// result comes back from that partner. Otherwise the running sum has become the result. Either way
// the node then passes the result to everyone it took from, in reverse order.

#include <vector>

#include "base/types.hpp"

namespace lc::baselines {

struct Step {
  enum class Move : uint8_t {
    kTake,  // Add the partner's running sum to ours.
    kGive,  // Send ours to the partner. Only as the last step.
    kSwap,  // Both.
  };

  Move move;
  NodeId partner;
};

using PiecePath = std::vector<Step>;

// A binomial tree rooted at node 0. In round k, a node whose lowest set bit is bit k gives to the
// node without that bit. The root takes, and later sends, ceil(log2 nodes) whole vectors.
PiecePath binomial_path(uint32_t node_count, NodeId node);

// The *corners* of a hypercube, as many as the largest power of two that the nodes can fill, meet
// their neighbour along dimension k in round k.
//
// In *recursive doubling* they swap in every round, so each sends log2(corners) vectors, in the
// fewest hops possible. In Rabenseifner's *recursive halving*, a corner gives away the half of its
// pieces whose k-th bit differs from its own and takes the other half. That is a reduce-scatter,
// the results' way back is an allgather, and each corner sends less than two vectors. Once a corner
// is down to one piece, the remaining rounds swap: half the hops of a way up and down.
//
// Nodes beyond the power of two share a corner with a *mate*. The textbook lets one of the pair do
// the corner's work, which then sends three vectors. Here they take turns by piece, and send two.
class Butterfly {
 public:
  // With one piece to halve, it is recursive doubling.
  Butterfly(uint32_t node_count, uint32_t pieces_to_halve);

  PiecePath path(NodeId node, uint32_t piece) const;
  // Paths repeat after this many pieces, a power of two, and loads are level over as many.
  uint32_t period() const { return 1U << (mate_bits_ + halving_rounds_); }
  // The piece of the first period that `node` keeps to the end.
  uint32_t home_piece(NodeId node) const;

 private:
  uint32_t corner_of(NodeId node) const { return node < 2 * pairs_ ? node / 2 : node - pairs_; }
  NodeId node_at(uint32_t corner, uint32_t piece) const {
    return corner < pairs_ ? 2 * corner + piece % 2 : corner + pairs_;
  }

  uint32_t rounds_;
  uint32_t pairs_;      // The first this many corners are shared.
  uint32_t mate_bits_;  // Of a piece's number: one if any corner is shared.
  uint32_t halving_rounds_;
};

}  // namespace lc::baselines
