#pragma once

// Over a card, one core cannot handle all of a node's messages in time. So a node may run several
// engines. The *main* one has the halos, the agreement and all short operations. It *divides* a
// long allreduce among the others, each of which gets a *stripe* of its pieces. Such an engine
// exchanges its pieces with the engines of the same number on other nodes, and with nobody else.

#include <bitset>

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
         operation.piece_count() >= 4 * (engines - 1) * operation.plan.row_nodes;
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
    const uint32_t end = size_;
    const uint32_t round = operation.plan.row_nodes;
    of_others_.set();
    for (uint32_t first = (role.index - 1) * round; !role.is_main() && first < end;
         first += (role.count - 1) * round) {
      for (uint32_t piece = first; piece < std::min(first + round, end); ++piece)
        of_others_.reset(piece);
    }
    size_ = of_others_.size() - of_others_.count();
  }

  // Of a piece that exists.
  bool contains(uint32_t piece) const { return !of_others_[piece]; }
  uint32_t size() const { return size_; }

 private:
  uint32_t size_;
  std::bitset<kMaxPieces> of_others_;
};

}  // namespace lc::protocol
