#pragma once

// Looks at the ranks' processes from time to time, since the kernel tells an unprivileged launcher
// nothing about those that are not its children.
//
// Scripts start most of them early, so the time between two looks doubles. It stops doing so at a
// quarter of a second, or once the looks take a thousandth of a core.

#include <functional>

#include "launch/reaper.hpp"

namespace lc::launch {

class Survey {
 public:
  // Gets a rank's own process and its descendants, each after its parent.
  using Observer = std::function<void(JobRank, const std::vector<pid_t>&)>;

  Survey(const RunningRanks& running, Observer observe)
      : running_(running), observe_(std::move(observe)) {}

  Time next_timer() const { return due_at_; }
  void handle_timers(Time now);

 private:
  const RunningRanks& running_;
  Observer observe_;
  Time due_at_{0};
  Duration period_ = std::chrono::milliseconds(5);
};

}  // namespace lc::launch
