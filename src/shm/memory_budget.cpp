#include "shm/memory_budget.hpp"

#include <fmt/format.h>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "protocol/plan/planner.hpp"
#include "shm/block_pool.hpp"

namespace lc::shm {

namespace {

using protocol::kOperationBytes;

// Three threads' stacks, their malloc arenas, and the windows' overlaps.
constexpr uint64_t kProcessBytes = 256 * kMiB;
// The rest of the address space is the program's, and its other communicators'.
constexpr uint64_t kAddressSpaceShares = 8;

// An operation's result is held until the slowest rank has copied it, so there may be two. Between
// nodes, the sums of what has been received take up to about 16 times the vector.
uint64_t operation_footprint_bytes(uint32_t local_ranks, bool single_node) {
  const uint64_t block_bytes = BlockPool::block_bytes(kOperationBytes);
  return BlockPool::block_bytes(2 * local_ranks * kOperationBytes) +
         block_bytes * (local_ranks + 3 + (single_node ? 0 : 16));
}

}  // namespace

void require_room_for_an_operation(uint32_t local_ranks, bool single_node) {
  const uint64_t shared_bytes = operation_footprint_bytes(local_ranks, single_node);
  if (const uint64_t limit_bytes = file_size_limit_bytes(); limit_bytes < shared_bytes) {
    throw Error(LC_ERR_RESOURCE,
                fmt::format("the limit on file size (ulimit -f) is {} KiB, but the memory that {} "
                            "ranks of a node share counts as a file, of {} MiB at least",
                            limit_bytes / kKiB, local_ranks, ceil_div(shared_bytes, kMiB)));
  }
  const uint64_t mapped_bytes = shared_bytes + shared_bytes / 2 + kProcessBytes;
  if (address_space_limit_bytes() != kUnlimited && Mapping::anonymous(mapped_bytes).size() == 0) {
    throw Error(LC_ERR_RESOURCE,
                fmt::format("with {} ranks on its node, a process needs {} MiB more than it has "
                            "now, and there is no room for that{}",
                            local_ranks, mapped_bytes / kMiB, mention_address_space_limit()));
  }
}

// Half of the file is left for blocks of other sizes, and for the generations after a shrink.
uint64_t most_bytes_in_flight(uint32_t local_ranks, uint64_t file_capacity_bytes) {
  const uint64_t budget_bytes =
      std::min(file_capacity_bytes / 2, address_space_limit_bytes() / kAddressSpaceShares);
  const uint64_t operations = budget_bytes / operation_footprint_bytes(local_ranks, false);
  return std::max<uint64_t>(operations, 1) * kOperationBytes;
}

uint64_t most_heap_bytes_shared(uint32_t local_ranks) {
  return address_space_limit_bytes() / kAddressSpaceShares / local_ranks;
}

}  // namespace lc::shm
