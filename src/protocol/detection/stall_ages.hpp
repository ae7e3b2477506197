#pragma once

// How long each of an engine's paths has been stalled. A large virtual network can take seconds to
// open a path, or to open it again, and until then the path's silence means nothing.

#include <unordered_map>

#include "base/types.hpp"

namespace lc::protocol {

class StallAges {
 public:
  // To be called for each of the transport's reports. Returns the time since the stall's first.
  Duration note_report(Time now, JobRank peer) {
    Stall& stall = stalls_.try_emplace(peer, Stall{now, now}).first->second;
    if (now - stall.latest > kLongestGap) stall.first = now;
    stall.latest = now;
    return now - stall.first;
  }

 private:
  // Ten of the transport's periods, since an engine may have to wait for its core.
  static constexpr Duration kLongestGap = std::chrono::seconds(1);

  struct Stall {
    Time first;
    Time latest;
  };

  std::unordered_map<JobRank, Stall> stalls_;
};

}  // namespace lc::protocol
