#pragma once

// The failed communicators that this process will never shrink.
//
// Those who do shrink one wait for every rank that was not blamed, and a process that runs would
// look merely late for ever. So it tells whoever asks that it is not coming. That holds for all
// later shrinks too, since it may be carried through some before anybody has asked.

#include <deque>
#include <set>

#include "base/types.hpp"

namespace lc::protocol::recovery {

// The id of what a shrink makes. Being next to its parent's, it shows its descent to a process that
// knows nothing else of it. All other ids are hashes, and so lie far apart.
constexpr CommId id_after_shrink(CommId parent) { return parent + 1; }
constexpr CommId id_before_shrink(CommId child) { return child - 1; }

class Withdrawals {
 public:
  // Only the latest few thousand are kept.
  void add(CommId failed);
  // Whether `comm` came of one of them, by any number of shrinks.
  bool covers(CommId comm) const;

 private:
  std::set<CommId> failed_;
  std::deque<CommId> oldest_first_;
};

}  // namespace lc::protocol::recovery
