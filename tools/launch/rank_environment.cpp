#include "launch/rank_environment.hpp"

#include "bootstrap/exchange.hpp"
#include "bootstrap/interface.hpp"
#include "bootstrap/lone_rank.hpp"
#include "bootstrap/rejoin_request.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/variables.hpp"

namespace lc::launch {

void prepare_environment(const Options& options, const Settings& settings) {
  ::unsetenv("PMIX_RANK");  // If srun started us, its offer was to us and not to our ranks.
  ::unsetenv("PMIX_NAMESPACE");
  ::unsetenv(bootstrap::kRestartableVariable);  // Nor was that of a launcher above us.
  // A lone rank would have to find out whose these are, and from a container it cannot.
  if (options.launchers == 1 && options.ranks == 1) {
    for (const char* variable : bootstrap::kSizeVariables) ::unsetenv(variable);
    ::unsetenv("PMI_PORT");
  }
  // The ranks may meet again by another way than ours, such as PyTorch's store, which has a port.
  if (settings.secret.empty()) {
    const std::string secret =
        options.launchers == 1 ? bootstrap::random_secret() : bootstrap::shared_secret(settings);
    ::setenv("LATECOMER_SECRET", secret.c_str(), 1);
  }
}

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
      {bootstrap::kVersionVariable, to_string(bootstrap::kVersionNumber)},
      {bootstrap::kRouteVariable, bootstrap::ip_to_string(welcome.route_ip)},
  };
}

}  // namespace lc::launch
