#pragma once

// Merges what the ranks saw, once the clock has stopped. All functions are collective.

#include <functional>
#include <iosfwd>

#include "bench/player.hpp"

namespace lc::bench {

struct Results {
  std::vector<Duration> steps;
  // From each step's last arrival to its end. Empty unless all ranks read one clock.
  std::vector<Duration> after_last_arrival;
  Duration mean_call{0};     // In the exchange, over all ranks and steps.
  Duration mean_overrun{0};  // Of an arrival past its deadline, likewise.
  CheckCounts checks;
  int64_t unequal_steps = 0;  // In which the hashes of two ranks differed.

  uint32_t nodes = 0;
  Duration most_cpu_on_a_node{0};
  int64_t most_memory_on_a_node_bytes = 0;
};

Results merge(Collectives& job, const Placement& placement, const workload::Workload& workload,
              const Performance& own);

// Shows rank 0 every rank's times in one step after another, counted from `start`.
using StepVisitor = std::function<void(std::span<const Time> arrivals, std::span<const Time> ends)>;
void gather_steps(Collectives& job, const Performance& own, Time start, const StepVisitor& visit);

// Rank 0 writes every rank's arrival and end in every step to `out`, as CSV. Times count from
// when the first rank began step 0, so that none is negative.
void write_times(Collectives& job, const Performance& own, std::ostream& out);

}  // namespace lc::bench
