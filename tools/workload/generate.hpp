#pragma once

// Makes workloads: the public ones, and replays of a recording at another size.

#include <string>
#include <vector>

#include "workload/workload.hpp"

namespace lc::workload {

// How strongly a public workload is disturbed.
struct Disturbance {
  Duration late = std::chrono::microseconds(400);  // The most that a rank is late by.
  Duration burst = std::chrono::microseconds(200);
  Duration burst_gap = std::chrono::milliseconds(20);  // The mean, on each node's link.
  double burst_share = 0.6;                            // Also of a slow link, at most.
};

// calm, one-late, same-late, node-late, few-late, diffuse, bursts, karsvik, slow-link and
// slow-links.
std::vector<std::string> public_workload_names();

// Gives `shape` the lateness and bursts of the public workload `shape.name`, drawn from its seed.
// Throws lc::Error if there is none of that name.
Workload generate(Workload shape, const Disturbance& disturbance = {});

// What a folder means if it states none: 0, unless it has a public name with other traffic.
Duration usual_burst_period(const Workload& shape);

enum class Phase : uint8_t {
  kStaggered,  // Each copy starts at a step of its own: lateness is noise, independent by region.
  kAligned,    // All copies play the same step: lateness comes from the step itself.
};

// Gives `shape` the lateness and bursts of `recording`, whose ranks and nodes are copied as often
// as it takes to fill `shape`. Its steps repeat if it is too short. The first copy is the original.
Workload replay(const Workload& recording, Workload shape, Phase phase = Phase::kStaggered);

// Multiplies every time by `factor`, for slower networks.
void stretch(Workload& workload, double factor);

}  // namespace lc::workload
