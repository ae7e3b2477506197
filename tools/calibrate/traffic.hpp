#pragma once

// Traffic in *rounds*: a node sends some frames to each of its targets, and waits for a *receipt*
// from each. Waiting nodes sleep, so the cores' accounts show what frames cost.

#include <functional>
#include <span>

#include "calibrate/probe_group.hpp"

namespace lc::calibrate {

struct Traffic {
  std::vector<NodeId> targets;  // This node's. It may have none.
  size_t frame_bytes;
  uint32_t frames = 1;  // For each target in each round.
  Duration beat{0};     // If not zero, rounds start only at multiples of this.
  Duration offset{0};   // Before the first.
  // Told of each round that is timed: its start, and when each target's receipt came.
  std::function<void(Time start, std::span<const Time> receipts)> on_round;
};

// What one node saw, in nanoseconds.
struct CpuCost {
  double exchanges;  // Of a round's frames and their receipt with one peer, at either end.
  double wall;
  double thread;       // The core time of the thread that sent and received...
  double others;       // ...and of all else on the node's cores.
  double stolen;       // From those cores, by a hypervisor.
  double quick_round;  // The tenth percentile, or zero without targets.
  double median_round;
};

// The nodes up to `reach` places before and after this one.
std::vector<NodeId> neighbours(const ProbeGroup& group, uint32_t reach);

// Collective. Runs for about `length`, and gives node 0 what each node saw on its `cpus`.
std::vector<CpuCost> run_traffic(ProbeGroup& group, std::span<const int> cpus,
                                 const Traffic& traffic, Duration length);

}  // namespace lc::calibrate
