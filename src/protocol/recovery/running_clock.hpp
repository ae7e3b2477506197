#pragma once

#include <algorithm>
#include <array>

#include "base/types.hpp"

namespace lc::protocol::recovery {

// Before anything, yet safe to subtract.
inline constexpr Time kLongAgo = -kNever / 2;

// A clock that stops while this process is paused. A paused rank must not mistake its own absence
// for the silence of others, so a gap longer than `longest_gap` counts as one round.
class RunningClock {
 public:
  RunningClock(Duration longest_gap, Duration round, Time real)
      : longest_gap_(longest_gap), round_(round), real_(real) {}

  // Returns how long the process was paused since the last call, if it was.
  Duration set(Time real) {
    const Duration gap = std::max(real - real_, Duration(0));
    real_ += gap;
    const bool paused = gap > longest_gap_;
    now_ += paused ? round_ : gap;
    if (!paused) return Duration(0);
    std::shift_right(pauses_.begin(), pauses_.end(), 1);
    pauses_.front() = {now_, real_, gap - round_};
    return gap;
  }
  Time now() const { return now_; }
  Time real_now() const { return real_; }
  Time resumed_at() const { return pauses_.front().at; }
  // As if there were no pause between now and then.
  Time to_real(Time running) const { return real_ + (running - now_); }

  // These two allow for the pauses since.
  Time real_time_of(Time past) const {
    Time real = to_real(past);
    for (const Pause& pause : pauses_) real -= pause.at > past ? pause.length : Duration(0);
    return real;
  }
  Duration ran_since(Time real) const {
    Duration ran = real_ - real;
    for (const Pause& pause : pauses_)
      ran -= std::clamp(pause.real_end - real, Duration(0), pause.length);
    return ran;
  }

 private:
  struct Pause {
    Time at = kLongAgo;
    Time real_end{0};
    Duration length{0};
  };

  Duration longest_gap_;
  Duration round_;
  Time real_;
  Time now_{0};
  std::array<Pause, 24> pauses_;  // The latest first. So many rounds outlast the timeout.
};

}  // namespace lc::protocol::recovery
