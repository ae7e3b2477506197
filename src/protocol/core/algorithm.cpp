#include "protocol/core/algorithm.hpp"

namespace lc::protocol {

std::optional<Algorithm> baseline_named(std::string_view name) {
  if (name == "grid") return Algorithm::kGrid;
  if (name == "grid-agreed") return Algorithm::kGridAgreed;
  if (name == "binomial") return Algorithm::kBinomial;
  if (name == "doubling") return Algorithm::kDoubling;
  if (name == "halving") return Algorithm::kHalving;
  return std::nullopt;
}

}  // namespace lc::protocol
