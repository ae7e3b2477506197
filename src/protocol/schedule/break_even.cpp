#include "protocol/schedule/break_even.hpp"

#include <algorithm>
#include <cmath>

namespace lc::protocol {

double break_even(const Operation& operation, uint32_t declining) {
  const uint32_t pieces = operation.piece_count();
  const uint32_t row_nodes = operation.plan.row_nodes;
  if (2 * declining > row_nodes) return INFINITY;
  const auto vectors = [&](uint64_t owned) { return 1 + (row_nodes - 2.0) * owned / pieces; };
  const uint64_t owned = ceil_div(pieces, row_nodes);
  return vectors(owned + ceil_div(owned * declining, row_nodes - declining)) / vectors(owned);
}

double gain_of_declining(const Operation& operation, double slowdown,
                         std::span<const double> others, uint32_t declined) {
  const size_t slower = std::ranges::count_if(others, [&](double some) { return some > slowdown; });
  double least = INFINITY;
  for (size_t joining = slower; joining <= others.size(); ++joining) {
    const double slowest_substitute = joining < others.size() ? others[joining] : 1;
    least = std::min(least, slowest_substitute * break_even(operation, declined + joining + 1));
  }
  return slowdown / least;
}

}  // namespace lc::protocol
