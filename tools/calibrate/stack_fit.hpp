#pragma once

// From what traffic cost the nodes to the figures of the simulator's stack (sim/stack.hpp).

#include "calibrate/traffic.hpp"
#include "sim/machine.hpp"

namespace lc::calibrate {

// The most that Linux passes down at once. What smaller packets cost more is charged by the byte.
inline constexpr uint32_t kStackPacketBytes = 64 * kKiB;

// By node, except for `paths`.
struct StackCosts {
  static constexpr uint32_t kBulkFrames = 4;
  static constexpr uint32_t kPathFrames = 16;
  static constexpr uint32_t kGroupNodes = 8;

  std::vector<CpuCost> small;  // Every node sends a few bytes to each of its neighbours...
  std::vector<CpuCost> bulk;   // ...and then full frames.
  // The nodes of a group send full frames to its first.
  std::vector<CpuCost> fan_in;
  std::vector<CpuCost> paths;  // Of nodes that send full frames to one that does nothing else.
  // Pairs trade full frames after a pause. Nothing is fitted to these.
  std::vector<CpuCost> rested;
};

inline constexpr std::chrono::milliseconds kLongStall{100};

struct StackFit {
  sim::StackFigures stack;
  std::vector<sim::Rate> paths;
  sim::Rate link;  // Only a lower bound: the most that any node was seen to take in.
  // Of those paths, how many stalled for longer than any quota explains. The model has no such
  // thing.
  int stalled_paths = 0;
};

// `round_trip_ns` is of a ping.
StackFit fit_stack(const StackCosts& cpu_costs, int cores, double round_trip_ns);

}  // namespace lc::calibrate
