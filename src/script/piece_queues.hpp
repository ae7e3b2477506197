#pragma once

#include <numeric>

#include "base/check.hpp"
#include "script/script.hpp"

namespace lc::script {

// The queue of all rows of a piece, which is the same on nodes of one size. Pieces are dealt to
// `owners` nodes in turn. So the ranks take turns too, and slip by one before an owner would get
// the same rank again.
inline QueueId queue_of_piece(uint32_t piece, uint32_t owners, uint32_t local_ranks) {
  const uint32_t period = std::lcm(owners, local_ranks);
  LC_CHECK(period > 0);
  return queue_of_rank((piece + piece / period) % local_ranks);
}

}  // namespace lc::script
