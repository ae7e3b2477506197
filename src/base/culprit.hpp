#pragma once

#include <cstdint>

namespace lc {

// Who seems to be at fault when a peer cannot be reached.
enum class Culprit : uint8_t { kPeer, kPeersNode, kOwnNode };

}  // namespace lc
