#pragma once

// Tells a dead path over the fabric from a paused peer, and from one that is merely slow.
//
// A peer that acknowledges nothing is pinged over the side channel. If it answers, it is running,
// and would have acknowledged whatever had reached it. So after several answers and enough time,
// the path is dead. A card moves anything that we send in far less than the timeout, so its dead
// paths can be reported within that. A software provider may crawl, and is given ten times as long.

#include <utility>

#include "net/fabric/link.hpp"
#include "net/stall_clock.hpp"

namespace lc::net::fabric {

class PathHealth {
 public:
  struct Limits {
    Limits(const Settings& settings, bool in_hardware)
        : stall(in_hardware ? settings.timeout * 13 / 20 : 10 * settings.timeout),
          setup(settings.path_setup),
          pongs(in_hardware ? 4 : dead_path_timeout(settings) / StallClock::kRepeat) {}

    Duration stall;
    Duration setup;  // On top of that, for a path that has never carried anything.
    int64_t pongs;
  };

  // Every kStallCheckPeriod. Returns whether a stall is to be reported, and the peer pinged.
  bool check(const Link& link, Time now) {
    const bool moved = std::exchange(acknowledged_, link.acknowledged()) != link.acknowledged();
    const bool was_awaited = std::exchange(awaited_, link.awaits_peer());
    if (moved) moved_at_ = now;
    if (moved || !was_awaited || !awaited_) {
      clock_.restart(now);
      pongs_ = 0;
    }
    return clock_.take_report(now);
  }
  // One ping at a time awaits its pong, or a peer that resumes would answer many at once.
  bool take_ping() { return !std::exchange(pinged_, true); }
  // Returns how many there have been in this stall.
  int64_t handle_pong() {
    pinged_ = false;
    return ++pongs_;
  }

  bool is_dead(const Limits& limits, Time now) const {
    const Duration limit = limits.stall + (is_new() ? limits.setup : Duration(0));
    return pongs_ > limits.pongs && clock_.silence(now) >= limit;
  }
  bool is_new() const { return moved_at_ == Time(); }
  // Whether this path has worked well after the other one stalled.
  bool has_moved_during(const PathHealth& stalled, Time now) const {
    return now - moved_at_ + StallClock::kFirstReport < stalled.clock_.silence(now);
  }

 private:
  bool awaited_ = false;       // At the latest check.
  uint64_t acknowledged_ = 0;  // Likewise.
  Time moved_at_{};
  StallClock clock_;
  bool pinged_ = false;
  int64_t pongs_ = 0;
};

}  // namespace lc::net::fabric
