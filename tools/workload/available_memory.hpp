#pragma once

#include <cstdint>

namespace lc::workload {

// What this process may still take, by the machine's, its control group's and its own limits.
uint64_t available_memory_bytes();

}  // namespace lc::workload
