#pragma once

// The limits that batch systems put on a process, as far as they bear on shared memory.

#include <cstdint>
#include <string>

namespace lc {

inline constexpr uint64_t kUnlimited = UINT64_MAX;

uint64_t file_size_limit_bytes();      // ulimit -f, which also holds for files in memory.
uint64_t address_space_limit_bytes();  // ulimit -v
uint64_t open_files_limit();           // ulimit -n
uint64_t locked_memory_limit_bytes();  // ulimit -l

// For the end of a message about memory that could not be had. Empty if there is no limit.
std::string mention_address_space_limit();

}  // namespace lc
