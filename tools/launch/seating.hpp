#pragma once

// Where a launcher's ranks stand in the job, and the variables that tell them so.

#include "bootstrap/messages.hpp"
#include "launch/process.hpp"

namespace lc::launch {

struct Seat {
  JobRank rank = 0;
  uint32_t node = 0;
  uint32_t local_rank = 0;  // Within the node,
  uint32_t local_size = 0;  // which has this many.
};

std::vector<Seat> seat_ranks(const Options& options, const bootstrap::Welcome& welcome);

uint32_t count_ranks(std::span<const bootstrap::NodeRun> nodes);

// torchrun's names, and our own.
Variables seat_variables(const Seat& seat, const bootstrap::Welcome& welcome);

}  // namespace lc::launch
