#pragma once

#include "sim/scenario.hpp"
#include "workload/available_memory.hpp"

namespace lc::sim {

// About how much memory a simulation takes; rather more than less.
uint64_t footprint_bytes(const Scenario& scenario);

// A simulation touches memory all over, and spends much of its time finding the pages. This makes
// the main thread's next allocations, up to `bytes`, come from huge pages where the system has
// them.
void prefer_huge_pages(uint64_t bytes);
// After that, the same for the heap of another thread.
void advise_huge_pages(uint64_t bytes);

// Throws lc::Error with both figures.
void refuse_if_too_large(const Scenario& scenario, uint64_t available_bytes);

}  // namespace lc::sim
