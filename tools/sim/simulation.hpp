#pragma once

// Plays a workload on a modelled cluster. The nodes run the protocol's own participant, outbox,
// fold board and planner; only what a real machine would do for them is modelled.

#include <functional>

#include "sim/results/outcome.hpp"
#include "sim/scenario.hpp"

namespace lc::sim {

// `on_step` is told how many steps are done, those of the warm-up included, after each.
Outcome simulate(const Scenario& scenario, const std::function<void(uint32_t)>& on_step = {});

// A thread needs enough nodes to be worth its waiting for the others.
uint32_t useful_threads(const Scenario& scenario, uint32_t available);

}  // namespace lc::sim
