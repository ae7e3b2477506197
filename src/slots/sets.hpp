#pragma once

// A *set* is all the slots of one script in one operation. Nobody grants one: a sender knows from
// its own ledger that the last user of a set has ended everywhere.
//
// Scripts of pieces take two long sets in turn, whatever their plans, since a commit shows that all
// nodes have read their pieces. Agreements take script::kAgreementsKept short ones.

#include "base/check.hpp"
#include "script/play.hpp"

namespace lc::slots {

inline constexpr uint32_t kLongSets = 2;
inline constexpr uint32_t kSets = kLongSets + script::kAgreementsKept;
inline constexpr uint64_t kShortSetBytes = 64 * kKiB;

struct Set {
  bool is_long() const { return number < kLongSets; }

  uint32_t number = 0;
  Seq follows = 0;  // It may be written once this operation has committed.
};

// Gives out the sets. Each process keeps its own, and all come to the same answers.
class Rota {
 public:
  // For every operation with pieces, in order, and as often as the caller likes.
  void enter(Seq seq) {
    if (seq == latest_[1]) return;
    LC_CHECK(seq > latest_[1]);
    long_sets_[seq % long_sets_.size()] = {count_++ % kLongSets, latest_[0]};
    latest_ = {latest_[1], seq};
  }
  // Of an operation that has not committed, or of one of the last agreements that have.
  Set set_of(Seq seq, script::Topic topic) const {
    if (topic == script::Topic::kPieces) return long_sets_[seq % long_sets_.size()];
    return {static_cast<uint32_t>(kLongSets + seq % script::kAgreementsKept)};
  }

 private:
  std::array<Set, protocol::kWindow> long_sets_;
  std::array<Seq, kLongSets> latest_{};  // The older first.
  uint32_t count_ = 0;
};

}  // namespace lc::slots
