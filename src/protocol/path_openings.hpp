#pragma once

// Large virtual networks set a path up when it is first used, and take it down when it has been
// idle. That can take seconds, in which the path's silence means nothing. This follows which of an
// engine's paths may be in that state.

#include <unordered_map>

#include "base/types.hpp"

namespace lc::protocol {

class PathOpenings {
 public:
  // Short of the half minute after which such networks are known to forget a path.
  static constexpr Duration kIdle = std::chrono::seconds(20);

  // With a `setup` of zero, no path is ever opening.
  explicit PathOpenings(Duration setup) : setup_(setup) {}

  void note_sent(Time now, JobRank peer) {
    if (setup_ == Duration(0)) return;
    const auto [at, is_new] = paths_.try_emplace(peer);
    Path& path = at->second;
    if (is_new || now - path.sent_at >= kIdle) path.open_by = now + setup_;
    path.sent_at = now;
  }

  bool is_opening(Time now, JobRank peer) const {
    const auto found = paths_.find(peer);
    return found != paths_.end() && now < found->second.open_by;
  }

 private:
  struct Path {
    Time sent_at;
    Time open_by;
  };

  Duration setup_;
  std::unordered_map<JobRank, Path> paths_;
};

}  // namespace lc::protocol
