#pragma once

#include <string>

#include "workload/play_options.hpp"
#include "workload/workload.hpp"

namespace lc::bench {

// How much of each vector a rank checks. See checker.hpp.
enum class Checking : uint8_t {
  kDue,  // Only what is due.
  kFit,  // Also what fits into the compute time.
  kAll,  // Everything, even if that makes the step longer.
};

struct SweepOptions {
  bool enabled = false;
  uint64_t begin_bytes = 8;
  uint64_t end_bytes = 64 * kMiB;
  uint32_t factor = 2;
  uint32_t steps = 0;  // For each size; 0 for fewer steps the larger the size.
  double late_us = 0;
  std::string data = "forces";
  std::string collective = "allreduce";
};

struct BenchOptions {
  std::string folder;
  workload::PlayOptions play;
  uint32_t warmup_steps = 10;
  Checking checking = Checking::kFit;
  std::string times_file;
  std::string phases_folder;
  std::string record_file;
  std::optional<uint32_t> recorded_step;  // By default the last.
  SweepOptions sweep;
};

// Everything but `play`, of which each library takes the part that it understands.
void add_bench_options(CLI::App& command, BenchOptions& options);

}  // namespace lc::bench
