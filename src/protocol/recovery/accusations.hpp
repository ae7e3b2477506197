#pragma once

// A node *accuses* a ring neighbour when none of that neighbour's ranks has been reachable for a
// whole timeout. One accusation shows only that a link is dead, and the fault may be the accuser's.
// Accusations from both sides, by nodes that have answered the roll call, single out the node in
// between.

#include <optional>
#include <vector>

#include "base/wire.hpp"
#include "protocol/core/layout.hpp"

namespace lc::protocol::recovery {

enum class Side : uint8_t { kBefore, kAfter };
inline constexpr Side kSides[] = {Side::kBefore, Side::kAfter};

constexpr Side opposite(Side side) { return side == Side::kAfter ? Side::kBefore : Side::kAfter; }
constexpr NodeId beside(NodeId node, Side side, uint32_t node_count) {
  return (node + (side == Side::kAfter ? 1 : node_count - 1)) % node_count;
}

// Only the lowest few are kept, so that the loss of half a job adds little to a datagram. They
// save time, and nothing else depends on them.
class Accusations {
 public:
  static constexpr size_t kMostKept = 16;

  // `by` is the side of `accused` on which the accuser lies.
  bool contains(NodeId accused, Side by) const;
  // Both return whether anything changed.
  bool insert(NodeId accused, Side by) { return insert(key_of(accused, by)); }
  bool insert(const Accusations& others);
  // The nodes that are accused from both sides, ascending.
  std::vector<NodeId> singled_out() const;

  void encode(WireWriter& out) const;
  static std::optional<Accusations> decode(WireReader& in);

  bool operator==(const Accusations&) const = default;

 private:
  static uint32_t key_of(NodeId accused, Side by) { return 2 * accused + static_cast<int>(by); }
  bool insert(uint32_t key);

  std::vector<uint32_t> keys_;  // Ascending.
};

}  // namespace lc::protocol::recovery
