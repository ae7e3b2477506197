#include "sim/network/placement.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/hash.hpp"

namespace lc::sim {

std::vector<uint32_t> place_on_leaves(const FabricFigures& figures, uint32_t nodes, uint64_t seed) {
  std::vector<uint64_t> places(std::ceil(nodes / figures.job_share));
  std::iota(places.begin(), places.end(), 0);
  // std::shuffle differs between standard libraries.
  std::ranges::sort(places, {}, [&](uint64_t place) { return mix(seed, nodes, place); });
  places.resize(nodes);
  if (!figures.shuffled) std::ranges::sort(places);
  std::vector<uint32_t> leaves;
  leaves.reserve(nodes);
  for (const uint64_t place : places) leaves.push_back(place / figures.nodes_per_leaf);
  return leaves;
}

}  // namespace lc::sim
