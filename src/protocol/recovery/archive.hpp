#pragma once

// What a process remembers of communicators that are over, so that it can tell a rank that was
// slow, paused or cut off how they ended. It needs neither their shared memory nor their layout,
// and it keeps only the latest few thousand.
//
// A communicator's *final state* is pushed to some nodes until each confirms it. After a failure
// that happens at once. After an orderly end it happens only when the process is about to exit, and
// only for the latest communicator shared with each node. Until then, a peer that needs the state
// gets it in reply to a heartbeat.

#include <deque>
#include <map>
#include <unordered_map>

#include "protocol/recovery/courier.hpp"

namespace lc::protocol::recovery {

class Archive {
 public:
  // The processes of one node, the likeliest to answer first. Any one confirms for all.
  using Recipients = std::vector<JobRank>;

  // How an announcement's tries go, except for the last.
  struct Manner {
    // Few of the nodes that tell a silent one should, or one verdict's copies crowd out the next.
    bool goes_first;
    bool with_results;
    Duration backlog;  // A try and its answer both wait in it.
  };

  Archive(const Timing& timing, Courier& courier) : timing_(timing), courier_(courier) {}

  void keep(CommId comm, const RecoveryState& known);
  std::optional<RecoveryState> find(CommId comm) const;
  // Keeps trying until about `until`, within the bounds that Timing sets.
  void announce(CommId comm, Recipients recipients, Time now, Time until = kNever,
                Manner manner = {true, true});
  void announce_at_exit(CommId comm, Recipients recipients);
  void begin_exit(Time now, Time until);

  // Sends the final state on `comm`, or returns false if there is none.
  bool tell(JobRank to, CommId comm) {
    return send(to, comm, false, Courier::Try::kOneOfMany, true);
  }
  void confirmed(JobRank by, CommId comm);
  // The process does not know the communicator, and so cannot pass the state on within its node.
  void declined(JobRank by, CommId comm);

  // Sends what is due, and returns when more will be: kNever once all is confirmed or given up.
  Time advance(Time now);

 private:
  struct Announcement {
    Recipients recipients;
    Time started_at;
    Time due_at;
    Time ends_at;
    Manner manner;
    size_t turn = 0;  // Counts through the recipients.
  };

  Duration retry_gap(CommId comm, const Announcement& announcement, Time now) const;
  bool send(JobRank to, CommId comm, bool wants_reply, Courier::Try which, bool with_results);

  const Timing& timing_;
  Courier& courier_;
  std::unordered_map<CommId, Bytes> final_states_;
  // Oldest first. Apart, so that a flurry of short-lived communicators evicts no verdict.
  std::deque<CommId> ended_;
  std::deque<CommId> failed_;
  std::multimap<CommId, Announcement> announcements_;
  // By the first of the recipients.
  std::map<JobRank, std::pair<CommId, Recipients>> exit_announcements_;
};

}  // namespace lc::protocol::recovery
