#pragma once

// What the commits of a communicator have told one node, added up for `latecomer status`. Nothing
// depends on it. It has one writer, and all-zero bytes are a valid new CommStats.

#include "protocol/commit/absence_query.hpp"
#include "protocol/core/observation.hpp"
#include "protocol/plan/selector.hpp"
#include "protocol/stats/heavy_hitters.hpp"

namespace lc::protocol {

// A node that others have worked for, for one reason.
struct RelievedNode {
  NodeId node;
  Observation::Relieved::Cause cause;
  uint64_t operations;  // That named it. Each names one such node at most.
  double slowdown;      // The mean (schedule/pace.hpp). Zero for a late node.

  std::string_view reason() const;
};

struct CommStats {
  // For the allreduces of one size class.
  struct Choice {
    uint64_t operations;
    uint64_t bytes;  // This and its plan are those of the latest.
    uint64_t piece_bytes;
    uint32_t row_nodes;  // Zero for a butterfly.
    Conditions conditions;
    uint64_t with_straggler;  // So many of the operations named one,
    NodeId straggler;         // and the latest of those this node.
    bool straggler_in_use;    // In the latest operation.
  };

  // Lateness that cannot be told from the network's own delays does not count.
  void add(const Layout& layout, const Observation& seen, Duration round_trip);
  void note_choice(const Operation& operation, const Selector& selector);
  // The slow ones first, and then the most often named.
  std::vector<RelievedNode> relieved_nodes() const;

  Duration waited;  // From the first arrival to the last, over all operations.
  Duration late_threshold;
  HeavyHitters late_ranks;
  HeavyHitters late_nodes;
  HeavyHitters queues;         // By node: its delay, whenever that was the longest.
  HeavyHitters damaged_links;  // By the sender's node times 2^32, plus the receiver's.
  HeavyHitters relieved;       // By the cause times 2^32, plus the node: 1 + slowdown_percent.
  std::array<Choice, kSizeClasses> choices;
  AbsentRanks absentees;
};

}  // namespace lc::protocol
