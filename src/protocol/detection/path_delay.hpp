#pragma once

// How long heartbeats take between this process and one peer. Each echoes the time at which the
// last one from the other side was sent, plus the time for which that was held, which gives a round
// trip. As in NTP, the quickest round trip is taken to be symmetric. That gives the offset between
// the two clocks, and so tells a queue on the way in from one on the way out. All times are real.

#include <algorithm>
#include <array>
#include <optional>

#include "protocol/recovery/message.hpp"

namespace lc::protocol::recovery {

class PathDelay {
 public:
  void note(const Heartbeat& heartbeat, Time now);
  // For a heartbeat that is sent `now`.
  uint64_t echo(Time now) const { return arrived_at_ ? serial_ + (now - *arrived_at_).count() : 0; }

  bool is_known() const { return measured_at_.has_value(); }
  // All these are zero until then.
  Duration round_trip() const { return round_trip_; }
  // It follows a rise only slowly, and so leaves out queues that come and go.
  Duration usual_round_trip() const { return usual_; }
  // The least of the last few, and so without the delay of one stall or one wait for a core.
  Duration standing_round_trip() const { return std::ranges::min(latest_); }
  Duration quickest_round_trip() const { return quickest_; }
  // How long the last heartbeat was on its way here.
  Duration lag() const { return lag_; }

 private:
  uint64_t serial_ = 0;
  std::optional<Time> arrived_at_;
  std::optional<Time> measured_at_;
  Duration round_trip_{0};
  std::array<Duration, 4> latest_{};
  Duration usual_{0};
  Duration quickest_{0};
  Duration offset_{0};
  Duration lag_{0};
};

}  // namespace lc::protocol::recovery
