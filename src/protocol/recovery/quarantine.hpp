#pragma once

// During a long pause of this process others may have given up, and their alarms may have been
// lost. So it completes nothing until their silence would have been noticed and told.
//
// A process that is paused again and again may never run for that long. So once waiting has proved
// futile, it also makes an *inquiry*: it asks each other node whether the communicator is frozen
// there, as it would be if a rank had given up. The word of a quorum would not do, since those who
// give up are the ones outside it. One rank asks for its whole node, and leaves the result on the
// RecoveryBoard. A single pause is only waited out, because all nodes asking all others is costly.
// models/resume.pml checks these rules. A large communicator cannot ask them all, so a Lockstep
// finds the answer.

#include <map>

#include "protocol/recovery/courier.hpp"
#include "protocol/recovery/membership.hpp"

namespace lc::protocol::recovery {

class Quarantine {
 public:
  Quarantine(const Timing& timing, const RunningClock& clock, Courier& courier)
      : timing_(timing), clock_(clock), courier_(courier) {}

  // On noticing a long pause.
  void begin();
  bool lasts() const { return clock_.now() < ends_at_; }
  // Whether it is known that no rank of another node gave up during the pause.
  bool is_clear(const Membership& member) const;

  // In each round, call `inquire` for every communicator that is not frozen. If that needs a
  // Lockstep, it returns the real time at which the inquiry began.
  Time round_due_at() const { return round_due_at_; }
  void begin_round();
  std::optional<Time> inquire(const Membership& member);
  void handle(const Membership& member, JobRank from, const Inquiry& inquiry);

 private:
  struct OpenInquiry {
    Time began_at;            // A real time.
    std::vector<bool> clear;  // By node.
    uint32_t turn = 0;        // Counts through the nodes, again and again.
  };

  // Another node, in all communicators in which it has the same first rank.
  struct Contact {
    std::optional<JobRank> informant;  // It last answered first. The others may be starved.
    uint32_t unanswered = 0;           // Rounds of questions, since the node was last heard from.
    Time asked_at{0};
    Time answered_at = kLongAgo;  // When the latest inquiry began that it has answered.
    uint64_t asked_in_round = 0;
    bool runs = false;  // As far as was known at the start of that round.
  };

  Time real_now() const { return clock_.to_real(clock_.now()); }
  void ask(const Membership& member, OpenInquiry& open);
  bool may_ask(Contact& contact, uint32_t node_count);

  const Timing& timing_;
  const RunningClock& clock_;
  Courier& courier_;
  Time ends_at_ = kLongAgo;
  Time resumed_at_{0};  // A real time.
  Time round_due_at_ = kNever;
  uint64_t round_ = 0;
  size_t nodes_left_ = 0;  // To ask in this round.
  std::map<CommId, OpenInquiry> open_;
  std::map<JobRank, Contact> contacts_;
};

}  // namespace lc::protocol::recovery
