#pragma once

#include "launch/options.hpp"

namespace lc::launch {

// The kernel's numbers for hardware threads. None means that the rank is left where it is.
using Cpus = std::vector<uint32_t>;

// For each rank. Only uses what the launcher itself may run on, and keeps neighbours together.
std::vector<Cpus> plan_binding(uint32_t ranks, Binding binding);

// How many hardware threads the launcher may run on.
uint32_t allowed_cpu_count();

// What this process may run on, in a line for people.
std::string describe_topology();

// Applies to the calling process. Binding only tunes, so a refusal is ignored.
void bind_to(const Cpus& cpus);

}  // namespace lc::launch
