#pragma once

// The overlay network for heartbeats and gossip. Nodes form a ring, and as in Chord each is linked
// to those at distances 1, 2, 4, ... in both directions: 18 links at 1,000 nodes. The *committee*
// is the set of Paxos acceptors, each of which has a *seat*: a few nodes spread evenly over the
// ring, all linked to each other. In a large job they sit in *benches* of three neighbours. If
// nodes are numbered across three racks or more in turn, each rack then has a third of the seats at
// most.
//
// Heartbeats run on three *heartbeat rings*, each at one of those distances. The first is at
// distance 1, so every surviving stretch of nodes borders on a silent one and detects the fault by
// itself. Where a node has enough ranks, each ring is served by a different one. That spreads the
// work, and the node keeps watch while one of its ranks is paused.
//
// The ring can do without any one of its links, the *seam*. What remains is a line of nodes, and no
// part of a line can fall silent unnoticed either. So only the links on that line must be open, and
// the others may take their time on networks that set paths up slowly.

#include "protocol/core/layout.hpp"
#include "protocol/recovery/recovery_state.hpp"

namespace lc::protocol::recovery {

// Odd, and a multiple of three, so that even spacing gives each witness a seat.
inline constexpr uint32_t kCommitteeSeats = Layout::kMostSeats;

inline constexpr uint32_t kHeartbeatRings = 3;

class Overlay {
 public:
  Overlay(uint32_t node_count, uint32_t max_seats)
      : node_count_(node_count), seat_count_(std::min(node_count, max_seats)) {}

  uint32_t seat_count() const { return seat_count_; }
  NodeId node_at(uint32_t seat) const;
  // Zero if the node has no seat.
  Seats seat_of(NodeId node) const;
  // Node 0 breaks a tie.
  bool is_majority(Seats seats) const;

  // Both are symmetric and ascending, and leave out `node` itself.
  std::vector<NodeId> heartbeat_links(NodeId node, uint32_t ring) const;
  std::vector<NodeId> links(NodeId node) const;
  // Through whom `node` can probe `peer`: those linked to both, whose paths are kept warm and would
  // carry a recovery. Heartbeat partners have some, unless they are the only two nodes. Others make
  // do with the links of `node`.
  std::vector<NodeId> relays(NodeId node, NodeId peer) const;
  // Whether the two are neighbours on the ring other than `seam` and the node after it.
  bool on_line(NodeId a, NodeId b, NodeId seam) const;

 private:
  uint32_t bench_seats() const {
    return node_count_ > kCommitteeSeats && seat_count_ == kCommitteeSeats ? 3 : 1;
  }
  int longest_exponent() const;
  void add_both_ways(NodeId node, int exponent, std::vector<NodeId>& links) const;

  uint32_t node_count_;
  uint32_t seat_count_;
};

// Where the ring has closed over the most missing nodes, and so where its path is the least likely
// to be open. `job_nodes` has each node's number in the whole job.
NodeId find_seam(std::span<const uint32_t> job_nodes, uint32_t job_node_count);

}  // namespace lc::protocol::recovery
