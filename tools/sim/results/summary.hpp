#pragma once

#include "sim/results/outcome.hpp"
#include "sim/scenario.hpp"
#include "workload/summary.hpp"

namespace lc::sim {

// The benchmark's figures, then those that only a model can give. docs/simulator.md lists them.
workload::Summary summarise(const Scenario& scenario, const Outcome& outcome);

}  // namespace lc::sim
