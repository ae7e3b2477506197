#pragma once

// Ends ranks that keep a rejoin waiting because they stay stopped, so that they can be restarted.
//
// Such a rank may hold the only copy of some state, and may yet be resumed. So it must have been
// blamed by a verdict, and stopped for the whole grace, and the others must be about to give up.

#include "launch/reaper.hpp"

namespace lc::launch {

// The launcher's own ranks that a rejoin waits for, and that a verdict has blamed.
struct MissedRanks {
  std::vector<JobRank> ranks;
  bool in_a_hurry = false;
};

class FrozenRanks {
 public:
  FrozenRanks(const RunningRanks& running, Duration grace) : running_(running), grace_(grace) {}

  // For each report from the rendezvous. Returns the processes that are to be killed.
  std::vector<pid_t> handle(const MissedRanks& missed, Time now);

 private:
  struct Stop {
    Time since;
    Time seen_at;
  };

  const RunningRanks& running_;
  Duration grace_;
  std::map<pid_t, Stop> stops_;
};

}  // namespace lc::launch
