#pragma once

// The way of a parcel that is relayed by nodes' first ranks (exchange_script.hpp). Each hop sets
// one digit of the node's number right. So a node has 15 neighbours for each digit, whoever its
// ranks' peers are, and the ways to any one node form a tree.

#include "base/check.hpp"
#include "base/small_limits.hpp"
#include "base/types.hpp"

namespace lc::script {

inline constexpr uint32_t kRelayRadix = kSmallLimits ? 2 : 16;

// The lowest digit that leads to a node. If a lower one does not, the highest does.
inline NodeId next_relay(NodeId from, NodeId goal, uint32_t nodes) {
  LC_CHECK(from != goal && std::max(from, goal) < nodes);
  for (uint64_t unit = 1;; unit *= kRelayRadix) {
    const uint64_t next =
        from - from / unit % kRelayRadix * unit + goal / unit % kRelayRadix * unit;
    if (next != from && next < nodes) return next;
  }
}

}  // namespace lc::script
