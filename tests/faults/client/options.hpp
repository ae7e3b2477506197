#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace lc::faults {

// main.cpp describes each.
struct Options {
  std::string history_folder;
  uint32_t seed = 1;
  size_t kept_calls = 0;

  std::string load = "step";
  std::string order = "overlapped";
  std::string completion = "agreed";
  std::string buffers = "shared";
  uint64_t vector_bytes = 4 << 20;
  uint64_t halo_bytes = 16 << 10;
  uint32_t binades = 41;
  uint32_t weight_binades = 21;
  bool owned = false;
  uint32_t hard_sums = 0;

  uint32_t steps_per_vote = 3;
  uint32_t compute_us = 0;
  uint32_t late_us = 0;
  int late_rank = -1;
  uint32_t overlap_us = 0;
  uint32_t wait_us = 0;
  uint32_t stall_us = 0;
  uint32_t rest_us = 0;
  bool abort = false;
  bool spin = false;

  double seconds = 0;
  uint32_t cycles = 0;
  std::string stop_file;
  bool shrink = false;
  double rejoin_s = 0;
  bool restarted = false;

  std::vector<std::string> quits;
  std::vector<int> dawdling_ranks;
  uint32_t dawdle_us = 0;
  uint32_t stay_us = 0;
  std::string stay_with = "nothing";

  std::string trap_phase;
  std::vector<int> trap_ranks;
  int trap_signal = 0;
  uint32_t trap_us = 0;
  uint32_t trap_cycle = 3;
};

}  // namespace lc::faults
