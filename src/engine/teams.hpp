#pragma once

// What every rank of a node updates would be slow in one place, if there are a hundred of them. So
// a node is cut into *teams* of neighbouring ranks, and each team has such words to itself.

#include "base/small_limits.hpp"
#include "base/types.hpp"

namespace lc::engine {

inline constexpr uint32_t kTeamRanks = kSmallLimits ? 2 : 16;

constexpr uint32_t team_of(uint32_t local_index) { return local_index / kTeamRanks; }
constexpr uint32_t team_count(uint32_t local_ranks) { return team_of(local_ranks - 1) + 1; }

// How long a waiting rank that has found no work for the node does not look again. Otherwise all
// would rush at each take, and the claims that fail would hold up the next. The first team hosts
// the engines, and always looks. The others together look about eight times a microsecond.
constexpr Duration look_period(uint32_t local_index, uint32_t local_ranks) {
  return Duration(team_of(local_index) == 0 ? 0 : 125 * local_ranks);
}

}  // namespace lc::engine
