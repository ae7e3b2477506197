#pragma once

#include <iosfwd>

#include "bench/collectives.hpp"
#include "bench/options.hpp"

namespace lc::bench {

// The whole of a benchmark program, once its ranks have found each other. Collective. Rank 0 prints
// the results to `out`; if the run cannot start, one rank says why on `errors`. Returns the exit
// code, which is zero only if every result that was checked was right.
int run_bench(Collectives& job, const BenchOptions& options, std::ostream& out,
              std::ostream& errors);

}  // namespace lc::bench
