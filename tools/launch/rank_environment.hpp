#pragma once

// Each local rank's place in the job, and the environment variables that pass it on.

#include "base/settings.hpp"
#include "bootstrap/messages.hpp"
#include "launch/child_process.hpp"

namespace lc::launch {

// Our own, which all ranks inherit. Before there are threads.
void prepare_environment(const Options& options, const Settings& settings);

struct RankPlacement {
  JobRank rank = 0;
  uint32_t node = 0;
  uint32_t local_rank = 0;  // Within the node,
  uint32_t local_size = 0;  // which has this many.
};

std::vector<RankPlacement> place_ranks(const Options& options, const bootstrap::Welcome& welcome);

// torchrun's names, and our own.
Variables rank_variables(const RankPlacement& placement, const bootstrap::Welcome& welcome);

}  // namespace lc::launch
