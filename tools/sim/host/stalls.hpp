#pragma once

// Replays the rare stalls that `latecomer calibrate` has counted, for one machine or one path.
//
// For each length of stall, time is cut into *slots* of that length, and a hash decides which are
// stalled. So there is no state, and the answers do not depend on the order of the questions.

#include <span>

#include "sim/machine.hpp"

namespace lc::sim {

class Stalls {
 public:
  // `key` names the machine or path, and holds the seed.
  Stalls(std::span<const StallRate> rates, uint64_t key) : rates_(rates), key_(key) {}

  // The first moment from `time` on that is not in a stall.
  Time resume(Time time) const;
  // No stall starts after `time` and before this.
  Time next_slot(Time time) const;
  // When `work` ends that starts at `start`, and rests during stalls.
  Time finish(Time start, Duration work) const {
    return rates_.empty() ? start + work : finish_among_stalls(start, work);
  }

 private:
  Time slot_end(const StallRate& rate, Time time) const;
  Time finish_among_stalls(Time start, Duration work) const;

  std::span<const StallRate> rates_;
  uint64_t key_;
};

}  // namespace lc::sim
