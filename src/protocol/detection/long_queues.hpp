#pragma once

// The longest round trip anywhere in the job, if it has lately been too long for the probes of a
// stall to be answered in time. Only heartbeat partners measure that, but any rank's data may stall
// in the same queue. So the news spreads in heartbeats, and through each node's RecoveryBoards. All
// times are real.

#include "protocol/recovery/message.hpp"
#include "protocol/recovery/recovery_board.hpp"
#include "protocol/recovery/timing.hpp"

namespace lc::protocol::recovery {

class LongQueues {
 public:
  explicit LongQueues(const Timing& timing) : timing_(timing) {}

  void note_round_trip(Duration round_trip, Time now) {
    if (round_trip >= timing_.longest_queue)
      take_in(round_trip, now + timing_.long_queue_memory, now);
  }
  void note(const LongQueueNews& news, Time now) {
    take_in(news.round_trip_units * timing_.unit, now + news.units_left * timing_.unit, now);
  }
  void pool(RecoveryBoard::Link& link, Time now) {
    take_in(link.long_round_trip, link.long_queue_until, now);
    if (now >= until_) return;
    link.long_round_trip = round_trip_;
    link.long_queue_until = until_;
  }

  // Zero if none has been so long.
  Duration round_trip(Time now) const { return now < until_ ? round_trip_ : Duration(0); }
  LongQueueNews news(Time now) const { return {in_units(round_trip(now)), in_units(until_ - now)}; }

 private:
  void take_in(Duration theirs, Time until, Time now) {
    if (until <= now) return;
    round_trip_ = std::max(round_trip(now), theirs);
    until_ = std::max(until_, until);
  }
  uint16_t in_units(Duration time) const {
    return std::clamp<int64_t>(time / timing_.unit, 0, UINT16_MAX);
  }

  const Timing& timing_;
  Duration round_trip_{0};
  Time until_{0};
};

}  // namespace lc::protocol::recovery
