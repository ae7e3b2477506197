#pragma once

// How quickly a node got through one operation, whoever else kept it waiting.
//
// A node's *turnaround* with an owner is the time from its first contribution until it has that
// owner's last result, less the time for which the owner *held* its contributions while waiting for
// others. The owner says that in a Timing, as an NTP server does, so no clocks are compared. What
// is left is the time that the node took to make and send its contributions, and to receive a
// result. A slow core or a slow link in either direction lengthens it, and lateness does not.
// Each owner times only three nodes of its row, and others in the next operation.

#include <vector>

#include "protocol/core/message.hpp"

namespace lc::protocol {

struct Pace {
  // The median over the owners, so that a slow one does not count. Zero if there is none.
  Duration turnaround{0};
  Duration folding{0};  // The part of it in which the node's own cores made the contributions.
  uint32_t others_declined = 0;  // In its row.
  bool declined = false;
  bool late = false;  // It began so late that it passed its results on.
};

// What the engine of an allreduce's first stripe (core/stripe.hpp) has seen, for the main one.
struct StripeReport {
  Pace pace;
  Duration mean_queue_delay;
  Duration longest_queue_delay;
};

// Nodes are named by their position in the row.
class PaceMeter {
 public:
  explicit PaceMeter(uint32_t row_nodes) : owners_(row_nodes) {}

  // Before each operation.
  void restart(Seq seq);

  // Whether an owner times the node that is so many places after it.
  bool is_timed(uint32_t distance) const;

  void note_contribution(Time now);
  void note_last_result(Time now, uint32_t owner) { owners_[owner].last_result = now; }
  void note_timing(uint32_t owner, Timing timing) { owners_[owner].held = timing.held; }
  bool has_begun() const { return first_contribution_ != kNever; }
  // Without the last three fields.
  Pace pace() const;

 private:
  struct Owner {
    Time last_result{0};
    Duration held{0};
  };

  std::vector<Owner> owners_;
  uint32_t rotation_ = 0;
  Time first_contribution_ = kNever;
  Time last_contribution_ = kNever;
};

}  // namespace lc::protocol
