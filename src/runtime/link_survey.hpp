#pragma once

// When data is held up for long, the nodes at both ends of the link send a frame to each seat of
// the committee. The transport then reports which of those stall too, and that tells the verdict
// which end is cut off (protocol/recovery/broken_links.hpp). The far end may have nothing to send,
// and so not know of the stall. It is asked over the express lane, which may work when the others
// do not.
//
// Data also stalls between machines that are merely busy, and dials make them busier. So there
// is no survey while the peer's machine takes dials, only a node's first rank surveys, whichever
// rank has stalled, and no survey sets off another.

#include "net/transport.hpp"
#include "runtime/group.hpp"

namespace lc::runtime {

class LinkSurvey {
 public:
  explicit LinkSurvey(Duration timeout) : timeout_(timeout) {}

  // Early enough for the new stalls to be reported before a transport gives up on the first.
  bool is_called_for(Duration stall_age) const { return stall_age >= timeout_ / 6; }
  // Has the nodes at both ends survey.
  void handle_stall(const Group& group, JobRank peer, Duration age, net::Transport& transport,
                    Time now);
  static bool is_request(ByteView head);
  // Does nothing if the last one was only just now.
  void conduct(const Group& group, net::Transport& transport, Time now);
  void forget() { due_at_ = {}; }

 private:
  Duration period() const { return timeout_ / 2; }

  Duration timeout_;
  Time due_at_{};
};

}  // namespace lc::runtime
