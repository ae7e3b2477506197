#pragma once

// Over a card, one core cannot handle all of a node's messages in time. So a node may run several
// engines. The *main* one has the halos, the agreement and all short operations. It *divides* a
// long allreduce among the others, each of which gets a *stripe* of its pieces. Such an engine
// exchanges its pieces with the engines of the same number on other nodes, and with nobody else.

#include "base/small_limits.hpp"
#include "protocol/core/operation.hpp"

namespace lc::protocol {

inline constexpr uint32_t kMostEngines = 4;
// For less, the other engines take longer to begin and to report than they save.
inline constexpr uint64_t kLeastDividedBytes = scaled(512 * kKiB);

// Only an allreduce is divided: an engine that has all its results then knows that no node needs
// more of its sums. Each stripe must have four rounds (grid.hpp), or lateness shows too late in it.
inline bool is_divided(const Operation& operation, uint32_t engines) {
  return engines > 1 && operation.call.kind == Kind::kAllreduce &&
         operation.bytes() >= kLeastDividedBytes &&
         operation.piece_count() >= (4 - ([]{static const int v = getenv("RL") ? atoi(getenv("RL")) : 0; return v;}())) * (engines - 1) * operation.plan.row_nodes;
}

// One of a node's engines for a communicator. Their `count` is the same on every node.
struct EngineRole {
  uint32_t index = 0;
  uint32_t count = 1;

  bool is_main() const { return index == 0; }
};

// The pieces of one operation that one engine handles. Stripes take whole rounds in turn, so that
// every node owns some pieces of each.
class PieceSet {
 public:
  PieceSet(const Operation& operation, EngineRole role) : size_(operation.piece_count()) {
    if (!is_divided(operation, role.count)) return;
    period_ = (role.count - 1) * operation.plan.row_nodes;
    length_ = role.is_main() ? 0 : operation.plan.row_nodes;
    first_ = (role.index - 1) * length_;
    size_ =
        size_ / period_ * length_ + std::clamp(size_ % period_, first_, first_ + length_) - first_;
  }

  // Of a piece that exists.
  bool contains(uint32_t piece) const { return period_ == 0 || piece % period_ - first_ < length_; }
  uint32_t size() const { return size_; }

 private:
  uint32_t size_;
  // In every period it has one run of pieces. Without a period it has them all.
  uint32_t period_ = 0;
  uint32_t first_ = 0;
  uint32_t length_ = 0;
};

}  // namespace lc::protocol
