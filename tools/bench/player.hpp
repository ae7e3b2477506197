#pragma once

// Plays a workload on one rank.
//
// A step starts when the one before has ended. Its compute is a wait until a deadline or a fixed
// amount of work, within which the rank writes its new inputs and checks its previous results. Then
// it *arrives* at the exchange, and the step ends when that returns. Nothing else is communicated
// while the clock runs.

#include "bench/checker.hpp"
#include "bench/options.hpp"
#include "bench/placement.hpp"
#include "bench/time_sheet.hpp"

namespace lc::bench {

// What one rank saw of the timed steps. Times count from an origin that is the same instant for all
// ranks of one machine, and otherwise their exit from a barrier.
struct Performance {
  Time origin{0};  // On this rank's clock.
  Time start{0};
  std::vector<Time> arrivals;
  std::vector<Time> ends;
  std::vector<StepHashes> hashes;
  std::vector<TimeSheet> sheets;     // Empty unless its library is preloaded.
  std::unique_ptr<PhaseLog> phases;  // If they were asked for.
  CheckCounts checks;                // Includes the warm-up.
  Duration cpu{0};
  int64_t peak_memory_bytes = 0;
};

// Collective. A sweep leaves out the 8-byte value and the progress bar.
Performance play(Collectives& job, const Placement& placement, const workload::Workload& workload,
                 const BenchOptions& options);

}  // namespace lc::bench
