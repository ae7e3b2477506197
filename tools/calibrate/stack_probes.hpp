#pragma once

// Microbenchmarks for machines whose cores carry their packets, as through a tunnel. They count all
// that the cores do, so nothing else should be running.

#include "calibrate/stack_fit.hpp"

namespace lc::calibrate {

// Collective, and brief: whether the cores spend more on traffic outside this program than in it.
bool finds_stack(ProbeGroup& group, std::span<const int> cpus, Duration length);

// Collective. Only node 0 gets the costs.
StackCosts probe_stack(ProbeGroup& group, std::span<const int> cpus, Duration length);

}  // namespace lc::calibrate
