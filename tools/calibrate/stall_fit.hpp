#pragma once

// From the delays that the nodes saw to the stalls that the simulator replays (sim/stalls.hpp).
//
// A freeze is a stall of its machine, and explains the receipts that were late meanwhile. Of the
// other late receipts, those that overlap and involve one node with many peers are a stall of that
// machine too, as when its link stops. What is left are stalls of single paths.

#include "calibrate/stall_probe.hpp"
#include "sim/machine.hpp"

namespace lc::calibrate {

// Stalls within a factor of two are given their mean length.
struct StallFit {
  std::vector<sim::StallRate> machine;
  std::vector<sim::StallRate> path;
};

StallFit fit_stalls(const StallRecord& record);

}  // namespace lc::calibrate
