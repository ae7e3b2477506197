#pragma once

// The run record (record/record.hpp) of a real run.

#include "bench/player.hpp"
#include "record/record.hpp"

namespace lc::bench {

// Collective. Only rank 0's record is whole, and it still lacks its summary. It has the chosen
// step's messages and sums if the ranks were started with LATECOMER_PATHS.
record::Record make_record(Collectives& job, const workload::Workload& workload,
                           const Performance& own, uint32_t chosen_step);

}  // namespace lc::bench
