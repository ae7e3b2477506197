#pragma once

// With RIG_TURNS set, times the turns of this process's engine
// (runtime/turn_timer.hpp), and writes them to that file as the process ends. A row has the turn's
// time without the provider's, that of its passes over payloads, or that of the timing itself. It
// also has those passes' time and bytes, the gap until the next turn, and the counts of what was
// done.

#include <cstdint>

namespace lc::rig {

double ns_per_tick();

// Of this thread.
bool is_in_turn();
// The turn has spent `ticks` on a pass over so many bytes, and `logging_ticks` on noting that.
void take_out_of_turn(uint64_t bytes, uint64_t ticks, uint64_t logging_ticks);

// Lives for one call of the provider, whose time is left out of the turn's.
class ProviderTime {
 public:
  // Before a real card is told of a transfer, the caller's writes to memory must have finished.
  // That wait is the caller's own cost.
  enum Kind : uint8_t { kPlain, kRingsDoorbell };

  explicit ProviderTime(Kind kind = kPlain);
  ProviderTime(const ProviderTime&) = delete;
  ~ProviderTime();

  void note_completion(bool is_arrival) {
    ++completions_;
    arrivals_ += is_arrival;
  }

 private:
  Kind kind_;
  uint32_t completions_ = 0;
  uint32_t arrivals_ = 0;
  uint64_t start_ticks_ = 0;
};

}  // namespace lc::rig
