#include "launch/rank_environment.hpp"

#include "bootstrap/exchange.hpp"
#include "bootstrap/interface.hpp"
#include "bootstrap/variables.hpp"

namespace lc::launch {

std::vector<RankPlacement> place_ranks(const Options& options, const bootstrap::Welcome& welcome) {
  std::vector<RankPlacement> placements;
  JobRank rank = welcome.first_rank;
  for (uint32_t node = 0; node < options.emulated_nodes; ++node) {
    const uint32_t size = bootstrap::ranks_on_node(options.ranks, options.emulated_nodes, node);
    for (uint32_t local = 0; local < size; ++local) {
      placements.push_back({rank++, welcome.first_node + node, local, size});
    }
  }
  return placements;
}

Variables rank_variables(const RankPlacement& placement, const bootstrap::Welcome& welcome) {
  using std::to_string;
  return {
      {"RANK", to_string(placement.rank)},
      {"WORLD_SIZE", to_string(bootstrap::count_ranks(welcome.nodes))},
      {"LOCAL_RANK", to_string(placement.local_rank)},
      {"LOCAL_WORLD_SIZE", to_string(placement.local_size)},
      {"NODE_RANK", to_string(placement.node)},
      {"LATECOMER_NODE", to_string(placement.node)},
      {bootstrap::kVersionVariable, {bootstrap::kVersion}},
      {bootstrap::kRouteVariable, bootstrap::ip_to_string(welcome.route_ip)},
  };
}

}  // namespace lc::launch
