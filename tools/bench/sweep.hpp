#pragma once

#include <iosfwd>

#include "bench/collectives.hpp"
#include "bench/options.hpp"

namespace lc::bench {

// Times one allreduce at each size. Rank 0 prints a row for each, which starts as the OSU
// benchmarks' do. Collective; returns the number of wrong results.
int64_t sweep(Collectives& job, const BenchOptions& options, std::ostream& out);

}  // namespace lc::bench
