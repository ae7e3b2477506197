#pragma once

#include <iosfwd>

#include "bench/player.hpp"

namespace lc::bench {

// Collective. Rank 0 prints what the ranks' time sheets say of the median step: what each kind of
// work took a rank, and when half, nine tenths and all of the ranks had last done it.
void print_breakdown(Collectives& job, const Performance& own, std::ostream& out);

}  // namespace lc::bench
