#pragma once

// The failed communicators that this process will never shrink.
//
// Ranks that shrink a communicator wait for every rank that was not blamed, so a process that runs
// on without shrinking would look late for ever. It therefore tells whoever asks that it is not
// coming. That holds for all later shrinks too, since the others may go through several before
// anybody asks. It may have no core by then, and would be excused as starved. So it also leaves a
// mark on the RecoveryBoard, which its node's other ranks copy to the shrunk communicator's.

#include <deque>
#include <map>

#include "base/types.hpp"

namespace lc::protocol::recovery {

// The id of a shrunk communicator follows its parent's, so a process can recognise a descendant
// that it has never seen. All other ids are hashes, and so lie far apart.
constexpr CommId id_after_shrink(CommId parent) { return parent + 1; }
constexpr CommId id_before_shrink(CommId child) { return child - 1; }

class Withdrawals {
 public:
  // Only the latest few thousand are kept.
  void add(CommId failed) { entry_of(failed).due_at = Time::min(); }
  // For a program that has said nothing. No peer is told before `due_at`.
  void add_tacit(CommId failed, Time due_at);
  // Takes back an `add`, unless some peer has been told. Returns whether none stands now.
  bool revoke(CommId failed);
  // Whether `comm` came of one of them, by any number of shrinks.
  bool covers(CommId comm) const;
  // For a `comm` that is covered. Returns whether the peer is to be told, which cannot be undone.
  bool tell(CommId comm, Time now);
  bool is_tacit(CommId comm) const;
  bool is_told(CommId comm) const;

 private:
  struct Entry {
    Time due_at = kNever;
    bool is_told = false;
  };

  Entry& entry_of(CommId failed);

  std::map<CommId, Entry> failed_;
  std::deque<CommId> oldest_first_;
};

}  // namespace lc::protocol::recovery
