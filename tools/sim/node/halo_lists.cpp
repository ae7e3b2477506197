#include "sim/node/halo_lists.hpp"

namespace lc::sim {

protocol::HaloLists halo_lists(const World& world, Rank rank) {
  constexpr uint32_t kDirections = workload::NeighbourGrid::kDirections;
  std::array<Rank, kDirections> peers{};
  for (uint32_t d = 0; d < kDirections; ++d) peers[d] = world.neighbours.destination(rank, d);

  protocol::HaloLists lists;
  const auto is_remote = [&](Rank peer) {
    return world.layout.node_of(peer) != world.layout.node_of(rank);
  };
  for (uint32_t d = 0; d < kDirections; ++d) {
    const Rank to = peers[d];
    const Rank from = peers[d ^ 1];
    // Only on an axis of two do two blocks go between the same ranks.
    const uint32_t ordinal = d % 2 == 1 && to == from;
    if (is_remote(to)) {
      lists.sends.push_back({{rank, to, ordinal}, world.scenario.workload.halo_bytes, d});
    }
    if (is_remote(from)) {
      lists.receives.push_back({{from, rank, ordinal}, world.scenario.workload.halo_bytes, d});
    }
  }
  return lists;
}

}  // namespace lc::sim
