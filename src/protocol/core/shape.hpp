#pragma once

#include <array>
#include <bit>
#include <optional>

#include "base/types.hpp"

namespace lc::protocol {

// What the Selector may change in a plan. Zero leaves the figure of the job's Tuning.
struct Shape {
  uint16_t piece_kib = 0;
  uint8_t row_nodes = 0;  // These two are limits.
  uint8_t upper_radix = 0;
  uint8_t sends_in_hop = 0;  // Zero unless the network has been measured, and is no tunnel.
  bool butterfly = false;    // For an allreduce, in place of the grid.
  bool in_pieces = false;    // For an allreduce, even if its result could ride on the commit.

  auto operator<=>(const Shape&) const = default;
};

// Calls whose sizes round up to the same power of two share a Shape.
inline constexpr size_t kSizeClasses = 28;
constexpr size_t size_class(uint64_t bytes) {
  return std::min<size_t>(std::bit_width(bytes - 1), kSizeClasses - 1);
}

using Shapes = std::array<Shape, kSizeClasses>;

// The node that is expected last, if any, for each size class. All-zero bytes say that there is
// none.
class Stragglers {
 public:
  // Small values have no class of their own, and follow the vectors.
  static constexpr size_t kSmallValues = 0;

  std::optional<NodeId> of(size_t size) const {
    return nodes_plus_one_[size] == 0 ? std::nullopt
                                      : std::optional<NodeId>(nodes_plus_one_[size] - 1);
  }
  void set(size_t size, std::optional<NodeId> node) {
    nodes_plus_one_[size] = node ? *node + 1 : 0;
  }
  bool operator==(const Stragglers&) const = default;

 private:
  std::array<uint16_t, kSizeClasses> nodes_plus_one_;
};

}  // namespace lc::protocol
