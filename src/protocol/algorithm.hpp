#pragma once

#include <optional>
#include <string_view>

#include "protocol/operation.hpp"

namespace lc::protocol {

// The library's own schedule, and the fixed ones that it is measured against.
enum class Algorithm : uint8_t { kLatecomer, kGrid, kBinomial, kDoubling, kHalving };

std::optional<Algorithm> baseline_named(std::string_view name);

// Whether an algorithm sums exactly, follows arrivals and agrees on the outcome, or does none of
// it.
constexpr bool is_baseline(Algorithm algorithm) { return algorithm != Algorithm::kLatecomer; }

// What a communicator's algorithm comes to for one call: all but allreduces use the fixed grid.
constexpr Algorithm algorithm_for(Algorithm algorithm, const Call& call) {
  return call.kind == Kind::kAllreduce ? algorithm : Algorithm::kGrid;
}

}  // namespace lc::protocol
