#pragma once

// The peers on other nodes that this process cannot reach just now, though it may not have given up
// on any. They are its evidence for a verdict: see broken_links.hpp.

#include <map>

#include "protocol/detection/spell.hpp"
#include "protocol/recovery/membership.hpp"
#include "protocol/recovery/timing.hpp"

namespace lc::protocol::recovery {

class QuietPeers {
 public:
  // To be repeated for as long as data is held up, or heartbeats are missing.
  void note(JobRank peer, Time now) { spells_[peer].note(now, Timing::kStallMemory); }
  // One for each node. Behind a queue, no link counts as stuck. Only the largest communicator
  // `is_surveyed`.
  std::vector<BrokenLink> links(const Membership& member, const Timing& timing, bool behind_queue,
                                bool is_surveyed, Time now);

 private:
  std::map<JobRank, Spell> spells_;
};

}  // namespace lc::protocol::recovery
