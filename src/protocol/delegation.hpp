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
// So a single late node delegates everything, and when half are late they delegate half.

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
  Delegation(std::span<const double> leads, uint32_t own_position);

  // The position of the delegate for the next result, if it is to have one.
  std::optional<uint32_t> next();

 private:
  std::vector<uint32_t> candidates_;
  double share_ = 0;
  double credit_ = 0.5;  // Rounds the number of delegated results to the nearest.
  uint32_t turn_ = 0;
};

}  // namespace lc::protocol
