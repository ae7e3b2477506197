#pragma once

// How a rank gets a private input into the node's memory without copying all of it.
//
// Somebody has to fold each piece, and a rank that does so can read its own input where it lies. So
// each rank *keeps* every n-th piece, and copies the others. Once all other ranks have passed a
// kept piece, it makes that piece's final fold itself: a *direct* fold. That saves an n-th of the
// copying, and gives the link something to send from the start.
//
// Nobody ever waits for this. What a rank still keeps when it reaches the end, it copies after all.
// It does the same as soon as another has nothing left to do, since that one can then fold while
// this one copies. So a late rank only copies.

#include "engine/op_view.hpp"

namespace lc::engine {

class StagingOrder {
 public:
  // Copies the piece at `position`, unless there is a fold for it.
  struct Step {
    uint32_t position;
    std::optional<protocol::Fold> fold;
  };

  // Nothing to do.
  StagingOrder() = default;
  // `operation` is this rank's own. Unless it `may_keep`, it copies everything in order.
  StagingOrder(const protocol::Layout& layout, Rank rank, uint32_t ticket,
               const protocol::Operation& operation, bool may_keep);

  bool done() const { return ready() == piece_count_; }
  // Unless done. `view` is null while the operation is not open.
  Step next(OpView* view);

  // For OpView, once the latest step has been carried out.
  uint32_t passed() const { return passed_; }
  uint32_t ready() const { return std::min(passed_, oldest_kept_); }

 private:
  void look_at_others(OpView& view);

  uint32_t ticket_ = 0;
  uint32_t piece_count_ = 0;
  uint32_t keepers_ = 1;
  uint32_t passed_ = 0;
  uint32_t oldest_kept_ = 0;  // Or the next to be kept.
  uint32_t passed_by_all_ = 0;
  bool keeping_ = false;
};

// A direct fold may not truncate, since its inputs cannot be refetched. If that has cost more bytes
// on the link than it has saved in copies, returns for how many operations a rank keeps nothing.
constexpr Seq pause_after_direct_fold(uint64_t elements, uint64_t partial_bytes) {
  constexpr uint64_t kWideBytesPerElement = 12;
  return partial_bytes > kWideBytesPerElement * elements ? 256 : 0;
}

}  // namespace lc::engine
