#pragma once

#include "engine/tally.hpp"

// Null, unless a preloaded library defines them: see benchmarks/rig.
extern "C" {
[[gnu::weak, gnu::visibility("default")]] void lc_turn_begins();
[[gnu::weak, gnu::visibility("default")]] void lc_turn_ends(const lc::engine::Tally* tally);
}

namespace lc::runtime {

// Lets such a library time a turn, and tells it what was done in it. The tally must belong to this
// thread for as long as the timer lives.
class TurnTimer {
 public:
  explicit TurnTimer(engine::Tally& tally) : tally_(tally) {
    if (lc_turn_begins == nullptr) return;
    tally_ = {};
    lc_turn_begins();
  }
  TurnTimer(const TurnTimer&) = delete;
  ~TurnTimer() {
    if (lc_turn_ends != nullptr) lc_turn_ends(&tally_);
  }

 private:
  engine::Tally& tally_;
};

}  // namespace lc::runtime
