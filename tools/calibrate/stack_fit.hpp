#pragma once

// From what traffic cost the nodes to the figures of the simulator's stack (sim/stack.hpp).

#include "calibrate/stall_probe.hpp"
#include "sim/machine.hpp"

namespace lc::calibrate {

// The most that Linux passes down at once. What smaller packets cost more is charged by the byte.
inline constexpr uint32_t kStackPacketBytes = 64 * kKiB;

// The first two are by node.
struct StackCosts {
  static constexpr uint32_t kBulkFrames = 4;
  static constexpr uint32_t kPathFrames = 16;

  std::vector<CpuCost> small;       // Every node sends a few bytes to each of its neighbours...
  std::vector<CpuCost> bulk;        // ...and then full frames.
  std::vector<CpuCost> paths;       // Of nodes that send full frames to one that does nothing else.
  std::vector<Delay> bulk_freezes;  // By node, and then by time.
  // Nodes take turns at spreading so many bytes over their neighbours. The time of each turn.
  double fan_out_bytes = 0;
  std::vector<double> fan_out_ns;
};

struct StackFit {
  sim::StackFigures stack;
  std::vector<sim::Rate> paths;
  sim::Rate link;  // What the typical node sends while it does nothing else...
  std::vector<double>
      link_slowdowns;  // ...and how much longer a turn took, at evenly spaced quantiles.
};

// `round_trip_ns` is of a ping.
StackFit fit_stack(const StackCosts& cpu_costs, const StallRecord& steps, int cores,
                   double round_trip_ns);

}  // namespace lc::calibrate
