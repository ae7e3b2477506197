#pragma once

#include "base/settings.hpp"

namespace lc::net {

// How often a transport looks at the peers that owe it an answer.
inline constexpr Duration kStallCheckPeriod = std::chrono::milliseconds(50);

// How long a path may drop everything before the transport itself calls it dead. A lost rank is
// noticed far sooner, by heartbeats. This is for a firewall that lets only those through, and is
// long so that congestion does not set it off.
inline Duration dead_path_timeout(const Settings& settings) {
  return 10 * settings.timeout + settings.path_setup;
}

// Decides when Receiver::on_stalled is due.
class StallClock {
 public:
  static constexpr Duration kFirstReport = std::chrono::milliseconds(200);
  static constexpr Duration kRepeat = std::chrono::milliseconds(100);

  // The peer has answered, or has only now been asked.
  void restart(Time now) {
    since_ = now;
    next_report_ = now + kFirstReport;
  }
  Duration silence(Time now) const { return now - since_; }
  // Two checks have found no answer, beyond the time that answers take on this path.
  bool is_silent(Time now, Duration answer_time) const {
    return silence(now) > answer_time + kStallCheckPeriod * 3 / 2;
  }

  bool take_report(Time now) {
    if (now < next_report_) return false;
    // Rounds to the nearest check, where a full period would often just miss one.
    next_report_ = now + kRepeat - kStallCheckPeriod / 2;
    return true;
  }

 private:
  Time since_{};
  Time next_report_ = kNever;
};

}  // namespace lc::net
