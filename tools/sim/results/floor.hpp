#pragma once

// The least time after the last arrival that any allreduce needs on the machine.
//
// Every element of the result depends on the last rank, so each other node has still to receive a
// whole vector. And n nodes must send 2 (n - 1) vectors in all, which cannot start before the first
// arrival. Cores, the halo and agreement are taken to be free. On one node, the last input must be
// read and the result written.

#include "sim/network/fabric.hpp"
#include "sim/scenario.hpp"

namespace lc::sim {

Duration floor_of(const Scenario& scenario, uint32_t step);

// How long after `last_arrival` the slowest link has received a vector. That is the floor if no
// rank may go on before all have the result. Otherwise the next step's lateness can hide it.
Duration floor_in_bursts(const Scenario& scenario, const Fabric& fabric, Time last_arrival);

}  // namespace lc::sim
