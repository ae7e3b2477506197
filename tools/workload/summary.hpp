#pragma once

// The results of a run of a workload, in the form that the benchmark and the simulator both print.

#include <iosfwd>
#include <nlohmann/json.hpp>
#include <span>

#include "workload/play_options.hpp"
#include "workload/workload.hpp"

namespace lc::workload {

// Percentiles are by nearest rank: each is a time that occurred.
struct Distribution {
  double mean_us = 0;
  double min_us = 0;
  double p50_us = 0;
  double p99_us = 0;
  double max_us = 0;
};

// All zero if there are no times.
Distribution distribution_of(std::span<const Duration> times);

// A step ends when its last rank has every result, and lasts from the end of the one before.
std::vector<Duration> step_times(Time start, std::span<const Time> step_ends);

// The mean of: step, less the compute time, less that step's worst lateness.
double exposed_us(const Workload& workload, std::span<const Duration> steps);

// One flat object, to which a command adds figures of its own. A key's suffix is its unit.
using Summary = nlohmann::ordered_json;

// `steps` holds the times of the workload's first steps, or of all of them.
Summary summarise(const Workload& workload, const PlayOptions& options,
                  std::span<const Duration> steps, uint64_t wrong);

// On standard error, for a workload that leaves out most of its program's traffic.
// What keeps a recording from predicting its program.
void add_limits(Summary& summary, const Workload& workload);
void warn_of_limits(const Summary& summary);

// As one line of JSON, or as a table for people. With that warning, if it applies.
void print_summary(std::ostream& out, const Summary& summary, bool json);

}  // namespace lc::workload
