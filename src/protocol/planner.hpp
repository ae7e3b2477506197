#pragma once

#include "protocol/algorithm.hpp"

namespace lc::protocol {

// What plans are made from. Every rank must use the same tuning for the same operation.
struct Tuning {
  uint32_t piece_bytes = 128 * kKiB;  // Between nodes.
  uint16_t row_nodes = 32;            // Each of these three is a limit.
  uint16_t upper_radix = 8;
  uint16_t tree_radix = 16;

  bool operator==(const Tuning&) const = default;
};

// The most that one operation covers. It bounds the library's memory for a vector of any length.
inline constexpr uint64_t kOperationBytes = 4 * kMiB;

// The operation of `call` that starts at element `first` of its vector.
Operation plan_operation(const Call& call, uint64_t first, const Layout& layout,
                         const Tuning& tuning, Algorithm algorithm = Algorithm::kLatecomer);

}  // namespace lc::protocol
