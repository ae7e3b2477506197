#pragma once

#include "bench/collectives.hpp"

namespace lc::bench {

// Joins the job through Latecomer's public API. Steps use the baseline in `options`, if it has one.
std::unique_ptr<Collectives> join_through_library(const workload::PlayOptions& options);

}  // namespace lc::bench
