#include "launch/seating.hpp"

#include "bootstrap/exchange.hpp"
#include "bootstrap/interface.hpp"

namespace lc::launch {

std::vector<Seat> seat_ranks(const Options& options, const bootstrap::Welcome& welcome) {
  std::vector<Seat> seats;
  JobRank rank = welcome.first_rank;
  for (uint32_t node = 0; node < options.emulated_nodes; ++node) {
    const uint32_t size = bootstrap::ranks_on_node(options.ranks, options.emulated_nodes, node);
    for (uint32_t local = 0; local < size; ++local) {
      seats.push_back({rank++, welcome.first_node + node, local, size});
    }
  }
  return seats;
}

uint32_t count_ranks(std::span<const bootstrap::NodeRun> nodes) {
  uint32_t ranks = 0;
  for (const auto& run : nodes) ranks += run.nodes * run.ranks_each;
  return ranks;
}

Variables seat_variables(const Seat& seat, const bootstrap::Welcome& welcome) {
  using std::to_string;
  return {
      {"RANK", to_string(seat.rank)},
      {"WORLD_SIZE", to_string(count_ranks(welcome.nodes))},
      {"LOCAL_RANK", to_string(seat.local_rank)},
      {"LOCAL_WORLD_SIZE", to_string(seat.local_size)},
      {"NODE_RANK", to_string(seat.node)},
      {"LATECOMER_NODE", to_string(seat.node)},
      {bootstrap::kRouteVariable, bootstrap::ip_to_string(welcome.route_ip)},
  };
}

}  // namespace lc::launch
