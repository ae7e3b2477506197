#pragma once

// How much of its fan-out a late node should pass to others, and to whom.
//
// In a row of n nodes, count in slices of 1/n of the vector. A node sends n - 1 slices of
// contributions and fans out another n - 1. A peer's *lead* is the share of its contributions that
// it had sent when this node began. If f peers lead by l on average, and each of the n - f late
// nodes delegates a share y of its results, then a late node is spared y (n - 2) slices and a
// leading one takes on y (n - 2) (n - f) / f. The links finish together when
//
//     y = l f (n - 1) / (n (n - 2)).
//
// So a single late node delegates everything, and when half are late they delegate half: the
// first half, since their own links are free by the time that the rest come.

#include <optional>
#include <span>
#include <vector>

#include "base/types.hpp"

namespace lc::protocol {

class Delegation {
 public:
  // A smaller lead is jitter, and not worth a delegate's extra hop.
  static constexpr double kLeastLead = 0.25;

  // `leads` has a number from 0 to 1 for each position in the row; this node's is 0.
  Delegation(std::span<const double> leads, uint32_t own_position, uint32_t pieces_owned);

  // The position of the delegate for the node's piece in this round, if it is to have one.
  std::optional<uint32_t> delegate(uint32_t round) const;

 private:
  std::vector<uint32_t> candidates_;
  uint32_t delegated_rounds_ = 0;
  uint32_t first_turn_ = 0;
};

}  // namespace lc::protocol
