#pragma once

// Whether a round trip anywhere in the job has lately been too long for the probes of a stall to be
// answered in time. Only heartbeat partners measure that, but any rank's data may stall in the same
// queue. So the news spreads in heartbeats, and through each node's RecoveryBoards. All
// times are real.

#include "protocol/recovery/message.hpp"
#include "protocol/recovery/recovery_board.hpp"
#include "protocol/recovery/timing.hpp"

namespace lc::protocol::recovery {

class LongQueues {
 public:
  explicit LongQueues(const Timing& timing) : timing_(timing) {}

  void note_round_trip(Duration round_trip, Time now) {
    if (round_trip >= timing_.longest_queue) until_ = now + timing_.long_queue_memory;
  }
  void note(const Heartbeat& heartbeat, Time now) {
    if (heartbeat.long_queue_units > 0)
      until_ = std::max(until_, now + heartbeat.long_queue_units * timing_.unit);
  }
  void pool(RecoveryBoard::Link& link) { share(until_, link.long_queue_until); }

  // For how much longer the news counts.
  uint16_t units_left(Time now) const {
    return std::clamp<int64_t>((until_ - now) / timing_.unit, 0, UINT16_MAX);
  }

 private:
  const Timing& timing_;
  Time until_{0};
};

}  // namespace lc::protocol::recovery
