#pragma once

// Which nodes need a spare, by what their launchers report while ranks wait to rejoin. It has no
// sockets or clocks.
//
// For a node other than 0, a spare is only a `--replacement`: node 0's launcher decides whether it
// gets the place (bootstrap/rejoin_rendezvous.hpp), and it runs nothing before. So to send one too
// soon does no harm. Node 0 has no such judge, and is lost for good once the rendezvous has moved.
// So the same rule is applied to it here, with the other launchers as witnesses.

#include "launch/overseer.hpp"

namespace lc::hosts {

class SpareRule {
 public:
  // What the head knows of a node's launcher by its own connection.
  enum class Sign { kRuns, kUnheard, kFailed, kFinished };

  // `ranks` is by node, and `timeout` is LATECOMER_TIMEOUT.
  SpareRule(const std::vector<uint32_t>& ranks, Duration timeout);

  // From the launcher that has the node's place.
  void handle(uint32_t node, launch::Rejoining report, Time now);
  void handle_formed(uint32_t node, Time now);
  // The rendezvous has moved.
  void forget_all();

  // By `signs`, which are by node. The most pressing first. Call it after every report.
  std::vector<uint32_t> poll_needy(std::span<const Sign> signs, Time now);

 private:
  static constexpr Time kLongAgo = -kNever / 2;

  struct Node {
    JobRank first_rank = 0;
    uint32_t ranks = 0;
    launch::Rejoining report;
    Time reported_at = kLongAgo;
    Time formed_at = kLongAgo;
    Time vacant_since = kNever;
  };

  bool is_fresh(const Node& node, Time now) const;
  bool is_vacant(uint32_t node, Time now) const;
  bool is_blamed(const Node& node, Time now) const;
  bool node_0_is_lost(Sign sign, Time now);

  std::vector<Node> nodes_;
  uint64_t job_ranks_ = 0;
  Duration period_;   // Between a launcher's reports,
  Duration longest_;  // unless it is waiting for a frozen node 0 to greet it.
  Duration vacancy_;
  Time alone_away_since_ = kNever;  // Node 0 is silent, and all other nodes say so.
  bool node_0_is_new_ = false;      // And has yet to report.
};

}  // namespace lc::hosts
