#pragma once

// Who fills in which elements of `owned` data. The vector is cut into a block for each rank, as an
// array of forces is by the owners of its atoms. A rank fills in its own block and those of its
// neighbours on the NeighbourGrid, and leaves the rest zero. Its *role* in a block is 0 for its
// own, and otherwise counts the directions that lead to a new rank. Every block has one rank in
// each.

#include <optional>
#include <vector>

#include "workload/neighbour_grid.hpp"

namespace lc::workload {

class Ownership {
 public:
  struct Block {
    uint64_t first;
    uint64_t end;
  };

  Ownership(uint32_t ranks, uint64_t count);

  uint32_t roles() const { return 1 + directions_.size(); }
  Block block_of(Rank owner) const { return {first_of(owner), first_of(owner + 1)}; }
  Rank owner_of(uint64_t element) const;
  // The rank whose block `rank` fills in, in that role.
  Rank owner_for(Rank rank, uint32_t role) const;
  std::optional<uint32_t> role_of(Rank rank, Rank owner) const;

 private:
  uint64_t first_of(Rank owner) const;

  NeighbourGrid grid_;
  uint32_t ranks_;
  uint64_t count_;
  std::vector<size_t> directions_;
};

}  // namespace lc::workload
