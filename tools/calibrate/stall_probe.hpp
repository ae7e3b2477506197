#pragma once

// Looks for the rare stalls that a collective must wait out, under traffic like a step's: at a
// steady beat, every node sends a vector's worth for each core, spread over up to 32 neighbours.
// Nodes rest for two thirds of the time, so that no quota runs out, which is modelled apart.

#include "calibrate/freeze_watch.hpp"
#include "calibrate/traffic.hpp"

namespace lc::calibrate {

// Times count from the start of the first round, which all nodes begin together.
struct StallRecord {
  uint32_t targets = 0;  // Of each node.
  uint32_t frames = 0;   // For each target in each round.
  double length_ns = 0;
  double usual_round_ns = 0;
  std::vector<CpuCost> costs;  // By node.
  std::vector<Delay> freezes;
  // Those that took over twice the usual round. Each delay is the part beyond the usual round.
  std::vector<Delay> late_receipts;
};

// Collective. Only node 0 gets the lists.
StallRecord probe_stalls(ProbeGroup& group, std::span<const int> cpus, int cores, Duration length);

}  // namespace lc::calibrate
