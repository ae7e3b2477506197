#pragma once

// When a rank tells its node's first of the parcels that it has handed over (handover.hpp). That is
// once for all of a turn. In a call that is merged by node it is only when the node's last rank has
// entered, so that all their parcels leave in one write for each neighbour.

#include "runtime/scripts/handover.hpp"
#include "shm/exchange.hpp"

namespace lc::runtime {

class LetterBell {
 public:
  explicit LetterBell(const Group& group) : group_(group) {}

  // By every local rank, since the last to enter may have no letter.
  void hold_for(Seq seq) {
    is_due_ |= held_for_ != 0;
    held_for_ = seq;
    looks_ = 0;
  }
  void note_letter(Seq seq) { is_due_ |= seq != held_for_; }

  // After each turn.
  void ring_if_due() {
    if (held_for_ != 0 && (looks_ > 1 || held_for_ <= group_.memory->ledger().committed() ||
                           shm::have_all_entered(*group_.memory, held_for_)))
      held_for_ = 0, is_due_ = true;
    if (std::exchange(is_due_, false)) Handover(group_).ring_bell();
  }
  // A rank that completes locally need not wait for a late one. Returns whether to look again.
  bool look() {
    ++looks_;
    ring_if_due();
    return held_for_ != 0;
  }

 private:
  const Group& group_;
  Seq held_for_ = 0;
  uint64_t looks_ = 0;  // For losses, since then.
  bool is_due_ = false;
};

}  // namespace lc::runtime
