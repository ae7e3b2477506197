#pragma once

#include <cstdint>

namespace lc {

// Where a node hangs in the network. The numbers say only which nodes have a switch in common, and
// are zero where nothing is known.
struct Switches {
  uint32_t pod = 0;  // The switches above its leaf.
  uint32_t leaf = 0;

  bool operator==(const Switches&) const = default;
};

}  // namespace lc
