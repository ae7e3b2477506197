#pragma once

// How long each of an engine's paths has been stalled. A large virtual network can take seconds to
// open a path, or to open it again, and until then the path's silence means nothing.

#include <unordered_map>

#include "protocol/detection/spell.hpp"

namespace lc::protocol {

class StallAges {
 public:
  // To be called for each of the transport's reports. Returns the time since the stall's first.
  Duration note_report(Time now, JobRank peer) {
    Spell& stall = stalls_[peer];
    stall.note(now, kLongestGap);
    return stall.length();
  }

 private:
  // Ten of the transport's periods, since an engine may have to wait for its core.
  static constexpr Duration kLongestGap = std::chrono::seconds(1);

  std::unordered_map<JobRank, Spell> stalls_;
};

}  // namespace lc::protocol
