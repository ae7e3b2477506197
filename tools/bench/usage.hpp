#pragma once

#include "base/types.hpp"

namespace lc::bench {

// Of all this process's threads, in user space and in the kernel.
Duration cpu_time();
// Of the calling thread alone.
Duration thread_cpu_time();

// The most that this process has held, with pages that are shared divided among their sharers, so
// that the figures of a node's ranks add up.
int64_t peak_memory_bytes();

}  // namespace lc::bench
