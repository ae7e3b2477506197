#pragma once

#include <optional>
#include <string_view>

#include "protocol/core/operation.hpp"

namespace lc::protocol {

// The library's own schedule, and the fixed ones that it is measured against.
enum class Algorithm : uint8_t { kLatecomer, kGrid, kBinomial, kDoubling, kHalving, kGridAgreed };

std::optional<Algorithm> baseline_named(std::string_view name);

// Whether it sums ahead of a late rank, reroutes around it, and learns its plan from past calls.
constexpr bool follows_arrivals(Algorithm algorithm) { return algorithm == Algorithm::kLatecomer; }
// Whether its allreduces round once, rather than at every addition.
constexpr bool is_exact(Algorithm algorithm) {
  return algorithm == Algorithm::kLatecomer || algorithm == Algorithm::kGridAgreed;
}
// Whether its allreduces and halo exchanges wait for the commit, rather than end node by node.
constexpr bool is_agreed(Algorithm algorithm) {
  return algorithm == Algorithm::kLatecomer || algorithm == Algorithm::kGridAgreed;
}

// Whose routes the pieces of one call take: all but allreduces use the fixed grid.
constexpr Algorithm algorithm_for(Algorithm algorithm, const Call& call) {
  const bool own_route = call.kind == Kind::kAllreduce && algorithm != Algorithm::kGridAgreed;
  return own_route ? algorithm : Algorithm::kGrid;
}

}  // namespace lc::protocol
