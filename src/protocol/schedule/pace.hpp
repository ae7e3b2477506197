#pragma once

// How quickly a node got through one operation, whoever else kept it waiting.
//
// A node's *turnaround* with an owner is the time from its first contribution until it has that
// owner's last result, less the time for which the owner *held* its contributions while waiting for
// others. The owner says that in the result, as an NTP server does, so no clocks are compared. What
// is left is the time that the node took to make and send its contributions, and to receive a
// result. A slow core or a slow link in either direction lengthens it, and lateness does not. A
// node's *slowdown* is its turnaround as a multiple of the other nodes' mean.

#include <vector>

#include "protocol/core/message.hpp"

namespace lc::protocol {

struct Pace {
  // The median over the row's owners, so that a slow one does not count. Zero if there is none.
  Duration turnaround{0};
  Duration folding{0};  // The part of it in which the node's own cores made the contributions.
  // Those owners' slowdowns in the operation before.
  uint32_t median_slowdown_permille = 0;
  uint32_t worst_slowdown_permille = 0;
  uint32_t others_declined = 0;  // In its row.
  bool declined = false;
  bool late = false;  // It began so late that it passed its results on.
};

class PaceMeter {
 public:
  explicit PaceMeter(uint32_t row_nodes) { samples_.reserve(row_nodes); }

  void note_contribution(Time now);
  void note_result(Time now, const Result& result);
  bool has_begun() const { return first_contribution_ != kNever; }
  // Without the last three fields.
  Pace pace();

 private:
  struct Sample {
    Duration turnaround;
    uint32_t slowdown_permille;
  };

  Time first_contribution_ = kNever;
  Time last_contribution_ = kNever;
  std::vector<Sample> samples_;
};

}  // namespace lc::protocol
