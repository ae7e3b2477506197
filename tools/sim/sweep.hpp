#pragma once

// Simulates every combination of some settings, on several cores.

#include <functional>
#include <iosfwd>

#include "sim/scenario.hpp"
#include "workload/generate.hpp"
#include "workload/summary.hpp"

namespace lc::sim {

struct Sweep {
  // Its workload gives the shape, and has no lateness or bursts yet.
  Scenario base;

  // None may be empty. The last changes fastest.
  std::vector<std::string> workloads;
  std::vector<uint32_t> ranks;
  std::vector<Duration> lateness;
  std::vector<Duration> burst_gaps;
  std::vector<uint64_t> vector_bytes;
  std::vector<uint64_t> seeds;
  std::vector<std::string> algorithms;  // "latecomer", or a baseline.
  std::vector<uint32_t> piece_bytes;    // Zero leaves it to the library.

  size_t size() const;
};

// A summary for each combination, in order, with the settings added. Runs up to `threads` at once,
// and fewer if memory is short. `on_step` gets the number of steps done in all, one call at a time.
std::vector<workload::Summary> run_sweep(const Sweep& sweep, uint32_t threads,
                                         const std::function<void(uint64_t)>& on_step);

// All rows have the same keys.
void write_csv(std::ostream& out, std::span<const workload::Summary> rows);

}  // namespace lc::sim
