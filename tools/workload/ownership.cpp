#include "workload/ownership.hpp"

#include <algorithm>

namespace lc::workload {

Ownership::Ownership(uint32_t ranks, uint64_t count) : grid_(ranks), ranks_(ranks), count_(count) {
  for (size_t direction = 0; direction < NeighbourGrid::kDirections; ++direction) {
    if (!role_of(0, grid_.destination(0, direction))) directions_.push_back(direction);
  }
}

// The first count_ % ranks_ blocks have one element more.
uint64_t Ownership::first_of(Rank owner) const {
  return owner * (count_ / ranks_) + std::min<uint64_t>(owner, count_ % ranks_);
}

Rank Ownership::owner_of(uint64_t element) const {
  const uint64_t least = count_ / ranks_;
  const uint64_t longer = count_ % ranks_;
  return element < longer * (least + 1) ? element / (least + 1) : (element - longer) / least;
}

Rank Ownership::owner_for(Rank rank, uint32_t role) const {
  return role == 0 ? rank : grid_.destination(rank, directions_[role - 1]);
}

std::optional<uint32_t> Ownership::role_of(Rank rank, Rank owner) const {
  for (uint32_t role = 0; role < roles(); ++role) {
    if (owner_for(rank, role) == owner) return role;
  }
  return std::nullopt;
}

}  // namespace lc::workload
