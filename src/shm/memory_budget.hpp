#pragma once

// How a process keeps within `ulimit -f` and `ulimit -v`. Every byte of a vector in flight has a
// copy for each local rank, and room for two partial sums that in the worst case are as large as
// all those copies. Little of that room is ever touched, but it counts towards both limits. So
// under a limit fewer bytes are in flight, down to one operation, and a job for which even that
// does not fit is refused at its start rather than in its first large call.

#include <cstdint>

namespace lc::shm {

// Throws an error that names the limit, and what it must be raised to.
void require_room_for_an_operation(uint32_t local_ranks, bool single_node);

// For one rank in one communicator. At least an operation.
uint64_t most_bytes_in_flight(uint32_t local_ranks, uint64_t file_capacity_bytes);

// How much of its library buffers a rank may ask the others to map. The rest is treated as private.
uint64_t most_heap_bytes_shared(uint32_t local_ranks);

}  // namespace lc::shm
