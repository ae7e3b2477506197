#pragma once

// When a rank stops waiting for the verdict: once it has run for a fixed time since the trouble
// began, be that a peer's last sign of life or the start of a stall. News can only move that start
// earlier, so no pause, second fault or change of phase puts the error off. A node's ranks pool it
// on their RecoveryBoard, and gossip carries it to other nodes as an age.
//
// The start is kept twice, because two processes' pauses matter. Each rank deducts its own from the
// real start. But if the rank that raised the alarm was paused, the others hear late through no
// fault of theirs, and still need time for a verdict. So that rank's pauses count only as far as
// they leave the time that the alarm for a stall does.

#include "protocol/recovery/message.hpp"
#include "protocol/recovery/recovery_board.hpp"
#include "protocol/recovery/timing.hpp"

namespace lc::protocol::recovery {

// All times are the RunningClock's.
class Deadline {
 public:
  // No trouble counts from before this process `joined_at`.
  Deadline(RecoveryBoard board, const Timing& timing, const RunningClock& clock, Time joined_at)
      : onset_(board.onset()),
        likely_onset_(board.likely_onset()),
        timing_(timing),
        clock_(clock),
        joined_at_(joined_at) {}

  void note_trouble(Time since);
  // `lag` is how long the news was on its way.
  void note_trouble(TroubleAge age, Duration lag);
  // The same for this node's deadline alone. It is not passed on, so errors of `lag` cannot add up.
  void note_likely_trouble(TroubleAge age, Duration lag);

  // These need a `note_trouble` first.
  TroubleAge age() const;
  Time began_at() const;
  Time ends_at() const { return began_at() + timing_.give_up; }

 private:
  RecoveryBoard::Onset& onset_;
  RecoveryBoard::Onset& likely_onset_;
  const Timing& timing_;
  const RunningClock& clock_;
  Time joined_at_;
};

}  // namespace lc::protocol::recovery
